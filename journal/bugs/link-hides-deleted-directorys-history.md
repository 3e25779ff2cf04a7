# `history` and `restore` refused a deleted directory whose name a link had taken
Status: fixed

**How it showed.** Found by a tester of the fixes. They said to give the real path, which had no such file.
**Cause.** The fix of [commands-misread-symbolic-links](commands-misread-symbolic-links.md) refused every path through a present link.
**Fix.** For these two, a link passes if its name is also a deleted directory's (`first_link` in `node/src/access.rs`).
**Test.** `tests/defects/history/link-hides-deleted-directorys-history.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: A deleted directory's history is reached again, but paths through any other link are no longer refused, and get wrong answers (history-through-link-denies-the-file, a regression against e76647d).
