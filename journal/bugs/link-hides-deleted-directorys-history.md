# `history` and `restore` refused a deleted directory whose name a link had taken
Status: fixed

**How it showed.** Found by a tester of the fixes. They said to give the real path, which had no such file.
**Cause.** The fix of [commands-misread-symbolic-links](commands-misread-symbolic-links.md) refused every path through a present link.
**Fix.** These two refuse only a link that `..` follows (`find_past_path` in `hawser/src/ask.rs`).
**Test.** `tests/defects/history/link-hides-deleted-directorys-history.sh` showed it before, and holds now.
**Cost.** None.
