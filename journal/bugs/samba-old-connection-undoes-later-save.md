# An old Samba connection undoes a later save
Status: fixed

**Found by** an independent test of the clients and connectors.
**Promise.** P8, P20, P39.
**How it showed.** A client begins to overwrite a file. A second connection writes all of it, flushes and closes. Then the first connection ends, and the old version is back. In the control the first closes its file.
**Cause.** By reading: crates/fs/src/samba/departures.rs breaks off the first handle's rewrite, though a finished save has covered all that it wrote.
**Fix.** None has been tried. Let a flush or close that has written over all of the file end earlier writers' part in it, as emptying does.
**Test.** `tests/defects/clients/samba-old-connection-undoes-later-save.sh`, which is expected to fail.
**Since then.** It showed at 58dd9710, but held in 5 runs of 5 on a later build. db9cda50 may have mended it. That was not traced, so it stays open.
