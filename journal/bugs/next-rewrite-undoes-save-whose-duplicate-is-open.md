# A rewrite that was broken off undid the save before it, if a duplicate of that one's descriptor was still open
Status: fixed

**How it showed.** The review of [open-file-withholds-its-save](open-file-withholds-its-save.md) had noted it. A program saved a report by `close`, and kept a duplicate. Within 20 s a shell began
to rewrite the report, on that node or another, and the site lost power. The version before the program's had the name, and the confirmed save was in no file.
**Cause.** Both were held as one draft, and the version to fall back on was the one from before the first of them.
**Fix.** A save through another open first ends a hold that only meant closes have left (`release_finished_save`, `fs/src/duplicates.rs`). A save from another node starts a hold of its own,
if the one that it meets is marked as finished (`Writing::is_finished`).
A further write through the duplicate itself still makes the close count as a pause in one rewrite: nothing tells it from a program that closes a duplicate half-way.
[Emptying the file](rewrite-through-duplicate-undoes-its-saves.md) no longer does.
**Test.** `tests/defects/admitted/next-rewrite-undoes-save-whose-duplicate-is-open.sh` failed before, on both nodes, and passes.
**Cost.** Other sites get the first save at that moment, and not after 20 s. The data format and the version of records were raised.
