# A file's name could drive the administrator's terminal
Status: fixed

**How it showed.** An import listed a name with its escape sequences.
**Cause.** Names were printed as they were.
**Fix.** They are escaped.
**Test.** `tests/defects/wrong-answers/escapes-in-import-report.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `import::no_name_can_drive_the_terminal`.
**Cost.** None known.
**Review.** Run: a name with ESC, C1 controls, a reordering mark and a newline through 21 commands. No control character came through but the newline, in a `wait` that
timed out (mended) and in errors that repeat the command's own argument (not mended).
