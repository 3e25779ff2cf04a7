# Settling a conflict dropped the saves of a program that had the losing file open
Status: fixed

**How it showed.** A tester of client programs had a drawing open, locked and written to, and ran `hawser resolve --keep copy` on another node. The program's `fsync` and `close` succeeded, and that save was in no file and no history.
**Cause.** The command is made of ordinary calls, and a file that such a call has removed takes no saves, as on any file system. It refuses a file that is being written, but knew only of writes that were durable.
`--keep original`, `--redo`, and a `restore` or `import` that replaces a file had the same gap.
**Fix.** What one of Hawser's own commands removes is not marked as unlinked (`LaterSaves`, `tree/src/local/mod.rs`). A save through an old handle then brings it back, as after another site's change. No node has to be asked, so a write at the same moment is safe too.
**Test.** `tests/defects/saves/resolve-drops-saves-of-open-file.sh` and `commands-drop-saves-of-open-files.sh` failed before, and pass.
**Cost.** Such a save opens the conflict again.
**Review.** By a tester, of the fix as it then was: Ran 108 mixes of --keep, which side is open, kind of write and timing, with resolve on another node. No save and nothing kept was lost. restore and import were only read.
