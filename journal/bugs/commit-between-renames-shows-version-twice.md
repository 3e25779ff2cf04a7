# A commit between the steps of a save showed one version twice
Status: fixed

**How it showed.** Once in some thousands of seeds of the simulator's editors ([claims](../claims.md#the-last-pins)). With more saves of equal bytes and more half-made saves, it showed in 8 of 6,000.
**Cause.** A save's first step pins the conflict copies, and its last takes the pins back if no name changes by that. A commit in between gave a copy another tag, so its pin stayed. That parted it from an
equal fork, and another site's save on both of them was shown under two names.
**Fix.** While a draft has pinned a copy, it keeps what the copy's name is derived from (`refresh_arrivals`, `tree/src/tree.rs`). The commit shows when the draft is sealed, like any other site's change.
**Test.** `editors::a_commit_between_the_steps_of_a_save_shows_no_version_twice`, in the simulator. Its first history is one of the 8, which failed before. None of the 6,000 fails now.
**Cost.** None known.
