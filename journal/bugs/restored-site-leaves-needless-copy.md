# A restored site that cannot learn of its past repeats a save or a rename
Status: fixed

**How it showed.** It is what is left of [restored-site-repeats-unheard-draft](restored-site-repeats-unheard-draft.md), and what the checker's `may_be_doubled` and the simulator's `doubt` still excuse.
A file that a backup had caught was saved again, renamed or deleted afterwards. The repeat is then a conflict copy, or has the name while the newer save is the copy, or brings the file back with a record. Nothing is lost.
**Cause.** A site cannot tell a restore from a crash. To be sure it would have to wait for every member, and so keep a save that a plain crash had caught from the fleet for as long as a vessel is away.
**Tried.** This was built: the site notes every save that it seals in doubt, and when it learns that it was a repeat, deletes that and keeps the other side, as `hawser resolve` would. It passed the stories that were written for it.
The simulator, with backups and restores made common, broke it five times in some 600 seeds. A site that has the entries but not yet the newer bytes then shows *neither* version, though it may have saved the one before them.
For a file that existed, the delete also hides the version that both came from. So only the part for new files that have been deleted was kept. These were compared on paper:

| Option | Why not |
|---|---|
| Save the newer bytes on the repeat, so that the two merge | It overwrites the repeat of somebody who has meanwhile chosen that side |
| Delete a repeat whose file has another name now | Somebody who saw both may have deleted the other for its sake |
| Have the rules skip an entry whose draft has been sealed | A restored primary commits the repeat first, and later work names its versions |
| Seal under the old ids | The forgotten future has used them for later bytes and other places, or not at all |

**Fix.** The same delete, with two differences (`tree/src/local/repeat.rs`). It keeps nothing, so that it undoes nobody's delete of the newer version. And a site goes on showing what it had of a file whose author has withdrawn its own fork,
until the other fork lands, which is what the first attempt lacked. A repeat that has merged with its original stays noted, since a site that has only the original may yet change that.
For a repeated rename or delete, the site deletes a file that this has revived, makes a later rename that it has blocked, and closes the records of having met itself. It waits for the commit, since those depend on the order.
A first version took any `move-delete` record on a file that had moved on for proof. By reading, that would have deleted a save which the deleter had never seen, so another site's delete counts only if the repeat itself revived the file.
**Test.** `tests/defects/recovery/restored-site-leaves-needless-copy.sh`, and `backups::a_save_or_rename_that_is_sealed_twice_is_taken_back` with the three after it. Five tests that demanded the copy or the record now demand that there be none.
**Cost.** Two fields in the note. [Some repeats stay](restored-site-repeats-renamed-file.md).
