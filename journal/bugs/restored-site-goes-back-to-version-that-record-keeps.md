# A restored site goes back to an older version that a lasting record keeps
Status: fixed

**Found by** the simulator, as `Reference` in seed 2350, once the reference no longer allowed it.
**How it showed.** A site is restored, and shows a version that the fleet has forgotten. It adopts the fleet's state, and shows the version before that one until the newest has landed.
**Cause.** A lasting record keeps the older version, and the site had its bytes in a backup file. Adoption lands every version whose bytes are here, and nothing said any longer that the shown one was made from it.
**Fix.** Adoption does not land a superseded version that is older than a forgotten one which is shown.
**Test.** `tools/sim/tests/histories/a-restored-site-goes-back-to-a-version-that-a-record-keeps.ron`.
