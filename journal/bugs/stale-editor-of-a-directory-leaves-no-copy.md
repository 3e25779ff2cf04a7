# A stale editor whose document is a directory left no copy of a part that it had not seen
Status: fixed

**How it showed.** While trying variants of [the rule for slow editors](slow-editor-of-reclaimed-version-leaves-no-copy.md). A program wrote a new directory, put it in the old one's place, and deleted the old.
Another site's version of a file in that was then in no file.
**Cause.** The version was held, but no call filled its name.
**Fix.** A directory remembers at its site from where each user has moved it (`tree/src/local/packages.rs`). After the delete of an unseen version, and after the move of a directory, the site looks whether
that user's directory has replaced one above the version, and has a file at the same path. The version then becomes that file's conflict copy. A part that the new directory lacks counts as deleted.
**Test.** `tests/defects/saves/stale-editor-of-a-directory-leaves-no-copy.sh` failed before in each of four orders, and passes.
**Cost.** The move of a directory reads the list of held versions, and looks at that user's last 1,024. Clearing out an old directory long after it was replaced can leave a copy in the new one.
The data format and the version of records were raised.
