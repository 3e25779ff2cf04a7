# A file had a conflict copy's name, and no conflict listed it
Status: fixed

**How it showed.** Seed 209 of the audit, P21. We have only its final listing, so that this was its cause is inferred.
**Cause.** A save that kept the present version of a pinned copy became a new file under that copy's name, and did not inherit what it was a copy of.
**Fix.** It does (`keep_both` in `tree/src/local/stale.rs`).
**Test.** `a_save_that_takes_a_conflict_copys_name_is_listed_as_that_copy` failed before and passes now.
**Cost.** None known.
Whether that was the only cause is not known: `copy-is-not-listed` has not been run since.
**Review.** Seeds 215 and 217 showed it again before the fix. An independent review played the audit's story by itself, at three sites and in twelve folders
at once: it showed in one run of two before the fix, and in none of six after. That script was random, so the Rust test has replaced it.
**Review of the tests.** A second review found that the Rust test demands the same of each copy, but of one cause at one site, with no cuts. So it is narrower than the script,
and only `make audit` now judges P21 under such a load. The old script, cut to 18 s and two cuts, held in one run.
