# The start of a file was reclaimed between two disks of a bundle
Status: fixed

**How it showed.** On a disk that was three quarters full, both runs succeeded and the file never showed.

**Cause.** The pins on its blobs ended with the first run.

**Fix.** The node keeps those pins, also after an interruption, until a later run finds the file readable. If it is restarted in between and
the blobs go, the file is reported: see [bundle-out-of-order-fails-silently](bundle-out-of-order-fails-silently.md).

**Test.** `tests/defects/fleet/bundle-loses-file-between-disks.sh` failed before and passes now.

**Cost.** The start of a file that is never finished takes room until the next `apply` or restart.
**Review.** Run with the first disk applied twice, an empty one and a save in between: the file arrived. With a restart in between it did not, and the second run said so and failed.
