# A seed with a damaged file passed for sound
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `seed` and `join` exited 0, and the new site could not read the file.

**Cause.** The check asked the index, and the manifest has the hashes of the packs as they are.

**Fix.** `seed` checks every blob, names the damaged files and old versions, and exits with 1. It still signs, or one file that is lost for good would prevent all seeds.

**Test.** `tests/defects/commands/seed-signs-damaged-pack.sh`.

**Cost.** One more pass over the content, while the node may run.
