# Another site's chmod refuses the owner's save through NFS
Status: open

**Found by** an independent test of the clients and connectors.
**Promise.** P6, P69.
**How it showed.** A workstation has been writing its user's own file for over 20 s. Another site runs `chmod o-w` on it. The owner's `fsync` gets `EACCES`, while the mode still shows as 666. With `chmod o-r` it held, in one run.
**Cause.** By reading, a regression of e217ed8c: `is_closed_ahead` in `crates/fs/src/open/opening.rs` refuses the NFS server if the incoming mode takes the right from anybody. The owner's own writes keep that mode incoming.
**Fix.** None has been tried. Show a change of mode alone at once, so that the server judges each user by it.
**Test.** `tests/defects/clients/far-chmod-refuses-owners-nfs-save.sh`, which is expected to fail.
