# An editor behind Samba replaced a version that it never saw, if its connection had ended meanwhile
Status: fixed

**How it showed.** docs/windows.md admitted it, also for a failover, and a script showed it at e917f73. With one connection throughout, the unseen version stayed as a copy.
**Cause.** What a client had read was kept for its `smbd` process, which ends with the connection.
**Fix.** It is kept for the user too, and a connection that has not met a name starts from that (`fs/src/editors.rs`). That table is in the data directory, so it outlasts a reboot, and is
sent to the site's other nodes five times a second. A record that comes late can only be older than the truth, and so can only make a copy.
**Test.** `samba-reconnect-forgets-stale-editor.sh` and `samba-failover-forgets-stale-editor.sh` in `tests/defects/admitted`, and `tests/defects/saves/samba-reconnect-makes-needless-copy.sh`, failed before and pass now.
**Cost.** A user who has ever read a file, and copies another over a newer version without reading that, now leaves a conflict copy. One more table of up to a million names, its file, and a message between nodes.
**Limits.** On a new connection a version counts as seen if the same account has read it on any machine. The file is not synced, so a lone node's power cut forgets the last half minute's reads.
**Review.** Run through other nodes than the one that was read: a save by renames, a delete and a create on two connections, and a renamed folder all left the copy. Saves that go from node to node, and a new file
under a deleted name, left none. A node with a new disk broke it: [new-node-forgets-samba-editor](new-node-forgets-samba-editor.md). So did [a neighbour that was down](returning-node-misses-samba-editor.md).
