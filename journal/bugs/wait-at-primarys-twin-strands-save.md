# `hawser wait` at one of two copies of the primary returns while a save is only there
Status: open

**How it showed.** Found by a tester of the fixes. The advice that came with the fix of [original-returns-beside-restored-backup](original-returns-beside-restored-backup.md) then switches that machine off.
**Cause.** Each copy takes itself for the primary that must hold the bytes.
**Fix.** None was tried. The alarm's description now says so.
**Test.** `tests/defects/recovery/wait-at-primarys-twin-strands-save.sh`, which is expected to fail.
**Cost.** None.
