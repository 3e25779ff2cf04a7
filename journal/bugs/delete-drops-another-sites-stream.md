# Delete drops another sites stream
Status: fixed

**Found by** a tester, at a7fbd9a3.
**How it showed.** Skarv is at sea. A Windows program there saves notes in a stream of each of three drawings, and closes them. At Bergen, which has not heard of that, somebody deletes the first drawing, renames the second to `deck.old`, and moves another drawing over the third.
**Harm.** All three saves are gone at every site, with no copy and no record. `hawser conflicts` lists nothing.
**Cause, by reading.** A stream is logged as `SetAttrs`, which neither revives a deleted branch nor leaves a note (crates/rules/src/apply.rs:253), and a delete looks only at the version (crates/rules/src/deletes.rs:29). A rename to a backup's name is such a delete, with a new file.
**Fix.** An entry that sets a `user.` attribute or a stream of a file, and saves no bytes, also logs `Keep`, which beats a delete in either order. Removing a value, Samba's DOS attributes, `chmod` and `touch` do not. If the primary has the delete first, and the folder has been opened since, it closes the file.
**Test.** `tests/defects/between-sites/delete-drops-another-sites-stream.sh`. `tools/sim/tests/all/values.rs` plays both orders.
**Cost.** One more operation in such an entry. A file that was only tagged comes back, with a `keep-delete` record. A directory's values still go with it.
