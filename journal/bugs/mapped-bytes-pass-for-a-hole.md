# Bytes that were stored through a mapping passed for a hole
Status: fixed

**Found by** an independent test of the mount.

**How it showed.** A copier that goes by `SEEK_DATA` made a copy of zeros from a sparse file that a solver had mapped and filled.

**Cause.** Linux writes a mapping's pages back before a `read`, but not before an `lseek`.

**Fix.** A file that may be mapped for writing on the node is all data, as one with staged writes is (`fs/src/open/reading.rs`).

**Test.** The script of this name.

**Cost.** A copier reads such a file's holes.
