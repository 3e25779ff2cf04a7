# If a node crashes just after a log is rotated, and the new one was not opened to append, both names have the old lines
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** A logger renames `pump.log` to `pump.log.1`, opens a new one as `>` does, and writes a line, which becomes durable by itself. The node crashes. Both names then have the old lines, and the new line is a conflict copy. The control opens with O_APPEND.
**Cause.** crates/tree/src/local/save.rs, `is_only_new`, spares only a successor that is empty. With bytes it is half of a rewrite of the file that has moved.
**Fix.** As for [a synced delete](crash-undoes-synced-removals.md): the hold knows that its predecessor has moved on, to a name that is no backup's.
**Cost.** A script that moves a document to such a name and writes a new one makes the same calls. If that is broken off, the half keeps the name, as `unfinished`, and the old one stays where it was moved.
**Test.** `tests/defects/clients/crash-brings-rotated-log-back-over-its-successor.sh`.
