# Commands took a path through a symbolic link for another path
Status: fixed

**How it showed.** Found by a tester of the clients. `hawser status link/` and `link/../notes` said `committed` of unsent work, and `hawser conflicts link/file` found none.
**Cause.** The command line dropped a final `/` and took `..` by the letter, and `conflicts` never looked its path up.
**Fix.** Every command that takes a path first asks the node whether a directory on the way is a link, and then refuses and says to give the real path (`find_path` in `hawser/src/ask.rs`). `history` and `restore` [are an exception](link-hides-deleted-directorys-history.md).
**Test.** `tests/defects/wrong-answers/commands-misread-symbolic-links.sh` showed it before, and holds now.
**Cost.** One more request for most paths, which is a new one, so the formats were raised. Links are still not followed.
**Review.** By a tester, of the fix as it then was: Its test holds, but the fix has a regression: history and restore refuse a deleted directory's files once a link has its name (link-hides-deleted-directorys-history).
