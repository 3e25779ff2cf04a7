# A large mapping undid what another node had saved in the same page
Status: fixed

**Found by** a reading of the admitted limits (K19).
**How it showed.** After the `msync`, no file had the other node's bytes.
**Cause.** A page whose [twin](mapping-undoes-another-nodes-writes.md) had been forgotten counted as written throughout, and as later than the other save.
**Fix.** Until the kernel has dropped its pages, the node keeps the version that they came from, and compares such a page with that (`store_covers_later_save`, `fs/src/open/overlaps.rs`).
If the page would undo a byte, the other node's version stays as a conflict copy.
**Test.** `tests/defects/saves/large-mapping-undoes-another-nodes-save.sh`, which failed without the fix.
**Cost.** The two changes are not merged, as they are in a page with a twin. [A store of zeros](mapping-undoes-appends.md) into bytes that were just appended can still be missed.
