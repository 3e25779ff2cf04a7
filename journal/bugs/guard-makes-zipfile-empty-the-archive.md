# A guard makes a script empty the file
Status: fixed

**How it showed.** Python's `ZipFile(path, "a")` left one member of 21 in a guarded archive that another site had open. A tester found it.

**Cause.** It opens with `r+b`, and after any error with `w+b` and then `wb`. The guard refused the first, and took the second for a save.

**Fix.** A process whose latest try was refused has nothing to save, so each open by which it could overwrite the file is refused too. An open for reading ends that.
The refusal outlasts its notice if it is under 10 s old, since the notice may end between the two tries. When the table of refusals is full, nobody new is refused.

**Test.** `tests/defects/public/guard-makes-zipfile-empty-the-archive.sh`.
