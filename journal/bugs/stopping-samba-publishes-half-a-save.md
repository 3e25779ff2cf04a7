# Stopping Samba sends half a save to every site
Status: fixed

**Found by** an independent test of the mount, SQLite and Samba.
**How it showed.** A program had written half of a drawing over the old one when Samba was stopped. The half took the name at every site, with no copy.
**Cause.** Samba unlocks and closes the files of a client that has gone, and both passed for the client's word.
**Fix.** By Samba 4.17's source, it clears up as root, and an `smbd` that ends closes its socket first. On either sign the node makes the writes durable and breaks the save off
(`crates/fs/src/samba/departures.rs`). A file that others have open for writing is left as it is, unless the client had emptied it.
**Test.** `tests/defects/clients/stopping-samba-publishes-half-a-save.sh`, and `samba-client-that-leaves-finishes-nothing.sh` for the other ways to go.
**Cost.** One look in `/proc` at each close or unlock of a file that was written through Samba. A program that had written all, and neither flushed nor closed, finds its work in a conflict copy.
**Limit.** A client that acts as root, and logs off or leaves the share with a file open while its connection stays, gives neither sign.
