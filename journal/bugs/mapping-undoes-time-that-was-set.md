# A time that is set while a file is mapped for writing is lost
Status: open

**Found by** an independent test of failures that other systems have had.
**How it showed.** An unpacker fills a file through a shared mapping, gives it the date of its original with `futimens`, unmaps it and closes it. On ext4 the file has that date. Here it has today's.
**Cause,** by reading. crates/fs/src/attributes/mod.rs, `set_metadata`, keeps a time only for writes that the node has seen. The kernel sends the pages later, and `write_back` stages them like a new write, with the present time. From reading.
**Fix.** None has been tried.
**Test.** `tests/defects/public/mapping-undoes-time-that-was-set.sh`, which is expected to fail.
