# An absent vessel's archive hid an office's deletes
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** Oslo saves photos.zip, and every site gets it. A vessel adds to it, and sails before the bytes have left. Oslo then deletes an unrelated folder of withdrawn drawings. At Bergen `hawser wait --site oslo` succeeds, but the drawings stay, as `committed`, for as long as the vessel is away.
**Cause.** A regression of fddd5a9b. In crates/tree/src/shown/archives.rs, `incoming_archive`: the file is still listed among the archives of Oslo's user, and nothing asks who saved the version that is incoming now. `hiding_work_of` in hidden.rs leaves out files that are kept for a revision. By reading.
**Fix.** That commit was undone, at the cost that [git-gc-takes-vessels-own-commits](git-gc-takes-vessels-own-commits.md) is open again.
**Test.** `tests/defects/fleet/absent-vessels-zip-hides-offices-deletes.sh`.
