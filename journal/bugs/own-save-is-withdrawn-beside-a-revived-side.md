# A site hides its own save when another side of the conflict is revived
Status: fixed

**Found by** the simulator, as `OwnSaves` in seed 1099511628011. No release had it.
**How it showed.** A restored primary lacks the bytes of all sides of a conflict. One side is deleted at one site and kept at another. A third side, which nobody had deleted, vanished at the site that had saved it.
**Cause.** The primary logged `Lapsed` for every version of the object that it lacked, so sites withdrew them all.
**Fix.** It logs that only for versions that had been deleted. The others are missing, and stay in sight.
**Test.** `tools/sim/tests/histories/a-restored-primary-lacks-a-side-beside-a-revived-one.ron`.
