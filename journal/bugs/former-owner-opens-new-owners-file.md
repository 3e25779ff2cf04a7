# A former owner opened up what the new owner had saved
Status: fixed

**How it showed.** Root gave Ola's private files and folder to Kari, who saved secrets in them. At a site that had not heard, Ola used `chmod`, `chgrp` or `setfacl`. After the sites had met he read her secrets,
whichever was the primary. If a colleague had just saved the file, his `chmod` even made it his again. `docs/security.md` had this as a limit.
**Cause.** Attributes merged field by field, whoever owned the file by then. And a change of access named the owner again if that might have been [forgotten](../private-work.md#what-is-left).
**Fix.** A change of access says which owner its author saw, and whom it is meant to admit (`model/src/access_change.rs`). A former owner's change only takes rights away, and a `chown` admits no more than its author meant.
A branch now knows that its owner is only assumed, so no change has to name the owner on a guess.
**Test.** `tests/defects/access/former-owner-opens-new-owners-file.sh` failed before and passes now. Also `a_former_owner_can_close_a_file_but_not_open_it`.
**Cost.** If a `chown` meets another site's change of rights, the file or directory may be more closed than either wanted, with no record. With different access lists it is closed to all but its owner. The formats have changed.
**Review.** Run with either site as the primary: Ola saved by rename, rewrote and opened up, changed a mode twice, removed an access list, set a default one, used `chgrp` with set-group-id, and moved a file and a folder out. He could read none of Kari's 18 secrets.
Where his change was committed first, his default list stayed on the closed folder, as it would on one machine.
