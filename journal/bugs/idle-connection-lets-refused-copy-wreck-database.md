# A refused copy wrecked a database that had an idle connection
Status: fixed

**Found by** an independent test of the core.
**How it showed.** A quota refused `cp` half-way, and the half had the name at every site.
**Cause.** That of [idle-connection-lets-half-a-copy-take-the-name](idle-connection-lets-half-a-copy-take-the-name.md).
**Fix.** The same.
**Test.** `tests/defects/core/idle-connection-lets-refused-copy-wreck-database.sh`.
**Cost.** None.
