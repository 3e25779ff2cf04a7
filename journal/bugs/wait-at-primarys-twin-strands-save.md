# `hawser wait` at one of two copies of the primary returns while a save is only there
Status: fixed

**How it showed.** Found by a tester of the fixes. The advice that came with the fix of [original-returns-beside-restored-backup](original-returns-beside-restored-backup.md) then switches that machine off.
**Cause.** Each copy takes itself for the primary that must hold the bytes.
**Fix.** A wait at the primary asks the other sites whether they see two copies of it. If one does, the wait goes on until that site has all the bytes that this copy has. See [missing versions](../missing-versions.md).
**Test.** `tests/defects/recovery/wait-at-primarys-twin-strands-save.sh`.
**Cost.** None.
