# A rewrite that is resumed after a lost connection mixes two versions
Status: fixed

**Found by** an independent test of the mount's fixes.
**How it showed.** A client empties a file, writes a part, and loses its connection. It reconnects, writes the rest, and closes. The file then lacks the earlier writes.
**Cause.** A regression of fa2789c9: the part is set aside when its client goes, so the rest is written into the old version.
**Fix.** The node remembers each save that it has broken off, by account and machine. If that client next writes the file without having read it, the half is written again first
(`crates/fs/src/samba/resumptions.rs`). Not so if it begins again or appends to the old version, or if anybody has changed the file or deleted the copy.
Refusing the write would have broken P6, and undoing fa2789c9 would have brought back [half a save under the name, with no copy](stopping-samba-publishes-half-a-save.md).
**Cost.** A resumed save leaves two conflict copies: the half, and the old version, since nothing proves that the client has finished. Its first write waits while the half is copied.
**Limit.** The memory is the node's own. A client that comes back at another node, from another address, or after the node has restarted still writes into the old version.
**Test.** `tests/defects/clients/resumed-samba-rewrite-mixes-two-versions.sh`, and `samba-client-that-returns-finds-its-writes.sh` for the variants.
