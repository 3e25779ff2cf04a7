# Whoever could replace a file could read its past
Status: fixed

**How it showed.** A user put their own file under the name of another's 0600 file, and asked `history` for the version before.
**Cause.** Old versions were judged by the file's present rights.
**Fix.** A superseded version keeps the rights and the directory that it had. See [No outcome widens access](../private-work.md).
**Test.** `tests/defects/wrong-answers/history-after-replacing.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `privacy::replacing_a_file_gives_no_right_to_its_past`.
**Cost.** Stored rows and messages changed shape.
**Review.** Run: another user asked for every listed version of some twenty files that had been cleaned and then opened up or moved, at two sites, and got none. Reading
`restore` found [old-version-comes-back-open](old-version-comes-back-open.md). Replacing with other kinds of file was only read.
