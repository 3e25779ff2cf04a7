# An editor whose version has been forgotten replaces one that it never saw
Status: fixed

**How it showed.** docs/conflicts.md admits it.
**Cause.** `is_rival` (`tree/src/local/stale.rs`) answers no if it cannot find the editor's basis, so the site's last save wins.
**Fix.** A basis that cannot be found counts as another side of a conflict, if it was another site's or the file has forked. The site's own version of a file that has not forked may
only have been a draft, and there the last save still wins.
**Test.** `tests/defects/admitted/editor-of-forgotten-version-leaves-no-copy.sh` failed before, and passes.
**Cost.** An editor that has had another site's version open for longer than the retention leaves a colleague's later save as a copy, although both are at one site.
**Review.** Run with a save by rename, and by delete and create. Both left the copy.
