# Patching and syncing a file that another program was overwriting in place sent the half to other sites
Status: fixed

**Found by** an independent test of the mount and Samba.
**How it showed.** A job had overwritten half of a model from its start. Another program changed the last byte, and synced. The half had the name at both sites.
**Cause.** A patcher spoke for whoever had begun at the top, however far that had got. Speaking for none of them [took back synced records](synced-record-is-taken-back.md).
**Fix.** It speaks only for one that has made a single write there, of up to 64 KiB (`FromTop`, `fs/src/open/progress.rs`). The first write of a rewrite cannot be told from that.
**Test.** `tests/defects/clients/patcher-publishes-half-a-rewrite.sh`, which failed without the fix.
**Cost.** A first record that is written in two parts passes for a rewrite. Others' records then wait for its program, and a crash leaves them in a copy.
