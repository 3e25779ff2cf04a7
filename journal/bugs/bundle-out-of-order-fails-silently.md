# Disks that were applied out of order left a file out, with success
Status: fixed

**How it showed.** The second disk and then the first both exited with 0, and the file was not aboard.

**Cause.** `apply` forgot a file that was not whole when the next began, or when the bundle ended.

**Fix.** Each such file is listed at the end, unless it or a later version has become readable meanwhile, and the command exits with 1.
`apply` and `verify` say when the bundle's start is on another disk, and `apply` says how many files the site still lacks.

**Test.** `tests/defects/fleet/bundle-out-of-order-fails-silently.sh` failed before and passes now.

**Cost.** None known.
**Review.** Run with three disks, as 1, 3, 2. The third named the file and failed. The second then exits with 0 though the file is still lacking, and says that it is neither the start nor the end.
