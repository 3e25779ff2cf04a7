# A Samba client's write lands on its own earlier write
Status: fixed

**Found by** an independent test of the clients and connectors.
**Promise.** P1, P39, P55.
**How it showed.** A client opens a log only for writing, and writes two lines in sequence from its end. Between them a job on another node appends a line.
All calls succeed. The client's first line is in no file, and there is no copy. On a local disk the client's second write would cover the job's line, but never its own.
The same calls through NFS keep both of the client's lines, and the job's in a copy.
**Cause.** By reading: `is_appending_for_windows` in `crates/fs/src/open/appends.rs` stages the first write as an append, so the job's line moves it back. The second
offset is then no longer the size. It is staged as a range, over the moved line.
**Fix.** None has been tried. Have the handle remember where its last such append ended by the client's count, and take a write at that offset for an append too.
**Test.** `tests/defects/clients/samba-write-lands-on-its-own-earlier-write.sh`, which is expected to fail.
