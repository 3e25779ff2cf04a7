# With over 1,000 damaged files that were never sent, `wait` does not return
Status: fixed

**Found by** an independent test of the service.
**How it showed.** A vessel's disk damages 1,200 files that it has not sent, and `hawser verify` counts them all. In port, exactly 1,000 of them get a `lost-save` record at the primary. The other 200 get none, and stay incoming there. `hawser wait` at the primary does not return. In the control there are 900.
**Cause,** by reading. crates/site/src/bytes/damage.rs. `find_damaged_files` stops at MAX_NAMED, a limit that is meant for reports, and always finds the same first thousand. `damaged_unshared` tells other sites only of those.
**Fix.** The search keeps all damaged files, and other sites are told of them in batches. Only the alarm's list stops at a thousand. A folder's status and the console go by all of them.
**Test.** `tests/defects/service/damage-beyond-a-thousand-files-blocks-waits.sh`.
**Cost.** Memory for each damaged file, and while there are any, time in a folder's status.
