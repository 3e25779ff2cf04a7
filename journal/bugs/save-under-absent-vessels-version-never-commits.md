# A save stays tentative, and `wait` hangs, while only an absent vessel has the bytes of the next version
Status: fixed

**Found by** an independent test of the core.
**How it showed.** While the primary is away, Oslo saves a drawing. The vessel gets it, saves a large new version, and sails once its entry has left, but not its bytes. The primary returns. Oslo's save now stays tentative, with Bergen showing the version before it, and `hawser wait --site oslo` hangs at both ends until the vessel is back.
**Cause.** A site fetched only the newest version of each branch, and the one that the primary holds.
**Fix.** The gateway also fetches each other site's last version beneath one that does not come, if that site is within reach and the link's rules allow it (`wan/src/fetch/stranded.rs`). It does so after about 5 s, or after a minute if there is a link to the newest version's author.
**Test.** `tests/defects/core/save-under-absent-vessels-version-never-commits.sh`.
**Cost.** Both versions may cross a link. The gateway reads the files that the primary lacks every 2 s while any is incoming, for at most a twentieth of its time.
