# A program that saved again and again through duplicates of one descriptor lost every save in a crash
Status: fixed

**How it showed.** It is what [next-rewrite-undoes-save-whose-duplicate-is-open](next-rewrite-undoes-save-whose-duplicate-is-open.md) had left. A program kept a file open, and for each save emptied it, wrote through a duplicate
and closed that. Its node was killed just after it had emptied the file again. The version from before the program began had the name, and no save was in any file.
**Cause.** A write within 20 s of a close made that a pause in one rewrite, and every later close too. So there was no whole version to fall back on, however long the program had run.
**Fix.** Emptying a file after a [meant](open-file-withholds-its-save.md) close ends the save before it, also if the file is locked (`finish_closed_save`, `fs/src/duplicates.rs`). The next close can be meant again.
Any other write through that open still makes the close a pause, since a program may close a duplicate half-way and then add to the file or patch its header. After a crash
the name then has the last whole version, and the conflict copy has what was closed, with the program's own later writes. That was run, for a write at the end.
**Test.** `tests/defects/admitted/rewrite-through-duplicate-undoes-its-saves.sh` failed before, and passes.
**Cost.** Other sites get each such save when the next begins. A program that closes a duplicate half-way, and then empties the file to start again, shows them that half.
**Review.** Run on two sites, with a kill 5 s and 27 s into a half-written save: after 40 saves, through `fdopen`, with `O_APPEND`, with an `fsync` after each, and beside another site's save. The last save had the name
each time, and the other site saw no half. A program that overwrites without emptying still loses its saves: [overwrite-through-duplicate-undoes-its-saves](overwrite-through-duplicate-undoes-its-saves.md). One that empties the file by name or through another open
has saved an empty file by that, and the name can be left with it. Through another open, its last save was then in no file.
