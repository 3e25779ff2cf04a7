# A restored site shows an older version while its own entry is held
Status: fixed

**Found by** the simulator, as `OwnSaves`.
**How it showed.** A site is restored from a backup that has a draft of a file in a unit. The entry that had sealed it comes back, and waits for another file's bytes. The draft's file went back to its earlier version meanwhile.
**Cause.** A draft in doubt was dropped once an entry covered it and its own bytes were here, whether or not that entry had been admitted.
**Fix.** No draft in doubt is dropped while an entry of its own site is held, nor while another site's held entry would change one of its files. The second was missed at first (seed 9007199994743881).
**Test.** `tools/sim/tests/histories/a-restored-draft-goes-while-its-entry-is-held.ron`, and `a-restored-draft-goes-while-a-later-save-is-held.ron`.
