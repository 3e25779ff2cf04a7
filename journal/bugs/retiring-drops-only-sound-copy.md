# Retiring a site drops the only sound copy of a file
Status: fixed

**Found by** an independent test of the service.

**How it showed.** The primary knew a file to be damaged. `wait --site` and `site retire` both exited 0 before the repair had come, and the file gave `EIO` for good.

**Cause.** Both went by the index, and the retirement looked only at old versions.

**Fix.** `site retire` reads every version that the primary keeps, and mends it from the leaver blob by blob. It also takes what is still incoming. If the leaver is away and no site within reach has a sound copy, it refuses without `--lose-history`.

**Test.** `tests/defects/service/retiring-drops-only-sound-copy.sh`, and `members/retiring-overlooks-unnoticed-damage.sh` for damage that nothing has met yet.

**Cost.** A retirement reads the whole store, and begins again if it is interrupted. Packs in a bucket are not read.
