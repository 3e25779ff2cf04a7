# An editor whose version has been forgotten replaces one that it never saw
Status: open

**How it showed.** docs/conflicts.md admits it.
**Cause.** By reading: `is_rival` (`tree/src/local/stale.rs`) answers no if it cannot find the editor's basis, so the site's last save wins.
**Fix.** None yet.
**Test.** `tests/defects/admitted/editor-of-forgotten-version-leaves-no-copy.sh` showed it at d4c99df, and is expected to fail.
**Cost.** None.
