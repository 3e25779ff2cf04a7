# A rename through Samba made the node forget that a client had the file open
Status: fixed

**How it showed.** Found by a tester of the clients. A program renamed two drawings and kept them open. Another site's later versions were then replaced and deleted, with no copy.
**Cause.** A handle was known only by the name that it was opened with.
**Fix.** It follows Samba's renames of its file (`Documents` in `fs/src/samba.rs`).
**Test.** `tests/defects/saves/samba-rename-forgets-open-file.sh` showed it before, and holds now.
**Cost.** Each rename looks through all of Samba's open files. [One case is left](samba-old-handle-renames-and-deletes-newer-version.md).
**Review.** By a tester, of the fix as it then was: The test is as strict as the original, fails on the older build and holds on the new. The fix has a regression that loses a version (samba-handle-follows-rename-on-the-mount), and the case that its journal entry leaves open has no expected-to-fail test.
