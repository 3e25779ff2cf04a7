# A save stays tentative, and `wait` hangs, while only an absent vessel has the bytes of the next version
Status: open

**Found by** an independent test of the core.
**How it showed.** While the primary is away, Oslo saves a drawing. The vessel gets it, saves a large new version, and sails once its entry has left, but not its bytes. The primary returns. Oslo's save now stays tentative, with Bergen showing the version before it, and `hawser wait --site oslo` hangs at both ends until the vessel is back.
**Cause,** by reading. From reading the code. A site wants only the newest version of each branch (`wants_in`), and nothing asks for the newest that a site in reach has. await_bytes (crates/wan/src/wait/mod.rs) waits for the superseded one all the same, and await_holdings fetches earlier versions only of other authors than the named.
**Fix.** None has been tried.
**Test.** `tests/defects/core/save-under-absent-vessels-version-never-commits.sh`, which is expected to fail.
