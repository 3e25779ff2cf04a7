# If a node crashes just after a log is rotated, and the new one was not opened to append, both names have the old lines
Status: open

**Found by** an independent test of the fixes.
**How it showed.** A logger renames `pump.log` to `pump.log.1`, opens a new one as `>` does, and writes a line, which becomes durable by itself. The node crashes. Both names then have the old lines, and the new line is a conflict copy. The control opens with O_APPEND.
**Cause.** crates/tree/src/local/save.rs, `is_only_new`, spares only a successor that is empty. With bytes it is half of a rewrite of the file that has moved.
**Fix.** None has been tried.
**Test.** `tests/defects/clients/crash-brings-rotated-log-back-over-its-successor.sh`, which is expected to fail.
