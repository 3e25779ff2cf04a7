# A dropped rewrite keeps the name if another program has appended
Status: open

**Found by** a tester of 30f1412b.
**How it showed.** A Samba client wrote the first 64 KiB of a rewrite in place, a job appended a line, and the client lost its connection. Every site got the new head on the old tail, and no copy had the old version. Before 30f1412b the half was set aside, and the line with it.
**Cause.** From reading: any later write by another handle gives `has_partner` to a handle at its `FirstRecord`, so `abandon` finishes it. A first block cannot be told from a record, but the last whole version could be kept as a copy.
**Fix.** None yet.
**Test.** `tests/defects/offices/dropped-rewrite-keeps-name-beside-appender.sh`.
