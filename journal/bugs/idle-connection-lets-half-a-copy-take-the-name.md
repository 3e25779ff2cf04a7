# Half a copy replaced a database that had an idle connection
Status: fixed

**Found by** an independent test of the core.
**How it showed.** The node was restarted while another database was being copied over it. The half had the name at every site.
**Cause.** A file that SQLite had written counted as a database for as long as any handle was open, so half a rewrite passed for a state that a journal could repair.
**Fix.** It is a plain file again once it is whole, and no program on the node has a lock on it (`forget_idle_database`).
**Test.** `tests/defects/core/idle-connection-lets-half-a-copy-take-the-name.sh`.
**Cost.** None.
