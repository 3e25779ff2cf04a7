# `--since` with the number from `status` left out the very files that the site lacked
Status: fixed

**How it showed.** The vessel had a large file's entry, and not its bytes. Export and apply succeeded without it.

**Cause.** `status` showed how far the entries had come, and `--since` means the bytes too.

**Fix.** While files are incoming, `status` gives the number for `--since`: the site's last acknowledgement, which it makes only when it
shows everything up to there. With any other number, `apply` ends by saying how many files are still lacking.

**Test.** `tests/defects/fleet/bundle-since-leaves-out-incoming-files.sh` failed before and passes now.

**Cost.** The bundle may hold about a day's files too many. `status --json` has a new field, `complete_csn`.
**Review.** Run with later small files that had arrived, the large one renamed and renamed back, and a restart of the vessel. The file came with the bundle.
