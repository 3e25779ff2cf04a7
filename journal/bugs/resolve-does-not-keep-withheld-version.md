# A withheld version that one site kept was lost when another kept the copy
Status: fixed

**How it showed.** Seed 2000021134 of the simulator (`NoLostSave`). One site ran `resolve --keep original`, and another `--keep copy`. The original was then only in the history.
**Cause.** `--keep` saves what it keeps once more, but not a withheld version, since that would open it up. It relied on the newer save for whose sake that is withheld. A version that is confined after a restore has none.
**Fix.** It refuses, and says that the file must be saved again first (`reaffirm`, `tree/src/resolution.rs`).
**Test.** `two-sites-keep-opposite-sides-and-one-is-withheld.ron` failed before, and passes.
**Cost.** Such a conflict cannot be settled in that file's favour until somebody has saved it, or by hand.
**Review.** Only the change was read, and nothing was run. No flaw was found.
