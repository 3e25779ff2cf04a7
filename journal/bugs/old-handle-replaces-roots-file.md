# An old descriptor put a user's text under the name of root's script
Status: fixed

**How it showed.** Bob kept a file of his own open, root renamed a script over it at another site, and Bob wrote. The name then held his bytes
everywhere.
**Cause.** A save through an old handle took the name from whatever had it, with no look at whose that was.
**Fix.** It takes the name, or takes it back, only if the saver is root or owns the holder, or the holder has exactly the access that the handle was
opened under (`may_displace` in `tree/src/local/save.rs`). Otherwise it is the conflict copy. Its attributes follow the successor's only in what gives
nobody more rights: no set-id bit, group, access list or capability comes from there.
**Test.** `tests/defects/access/old-handle-replaces-roots-file.sh` failed before and passes now. Also
`an_old_handle_does_not_take_the_name_from_a_file_that_its_user_could_not_write` in `sim/tests/all/privacy.rs`.
**Cost.** If colleagues save by replacement, and so change the owner, a save through an old handle now becomes the copy instead of the original. The
record version and the data format are raised.

**Review.** An independent review tried a `chown`, a delete and a new file, three saves in a row, and `fchmod 4755`. Root's file kept its
name each time. It found that the copy follows the successor into a directory that its writer cannot write. A file that root only deleted
comes back by the edit-delete rule, even if the directory has been closed since.
Since that review, such a save stays in the directory where its handle last saw the file (`nor_does_an_old_handle_follow_such_a_file_to_another_directory`).
One that revives a deleted file still takes its name, with an `edit-delete` record, as an edit made while cut off would.
