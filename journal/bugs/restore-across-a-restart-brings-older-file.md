# `restore` brought back an earlier file of that name, and reported success
Status: fixed

**How it showed.** The checker's short seed 3 broke `RestoresWork`, once in ten runs at db4aeda. Two of a site's three nodes had lost power 2 s after a delete, and the third was asked to restore the file.
**Cause.** `restore` waits until the delete's draft is sealed, after ending any doubt about it (`await_logged` in `wan/src/recall.rs`). The return of a majority is a cold start, which put the draft in doubt
*during* that wait. Its timer then ended without sealing it, and that ended the wait. The newest file that the history had under the name was an older one.
**Fix.** The wait begins again if there has been a cold start meanwhile. And whatever the reason, `restore` refuses a name whose last holder has gone in a draft that is not logged yet (`has_just_gone`).
No test reaches that refusal; it is for a stuck draft, or a delete at the same moment.
**Test.** `tests/defects/history/restore-across-a-restart-brings-older-file.sh` failed 4 of 4 times before, and passes now.
**Cost.** None.
**Review.** Read, and run without a restart: a directory deleted twice and restored at once on another node, a name whose later file was renamed away, a file deleted while open, and one deleted just after a save. None was refused,
and each brought the last deleted one. A file that lived for under two seconds leaves nothing, as the documents say, so `restore` then brings the one before it without a word.
**Review.** Run with 14 restores of a directory and 14 with `--since` across such a restart: all brought the second file. With no fault, a file that was deleted while open for reading or for appending, or made and deleted
within a moment, came back as it last was. After a rename away, the name's earlier file came back. Nothing was refused, so that refusal is still unseen.
