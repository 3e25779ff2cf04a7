# After several takeovers, a file stayed committed that the primary lacked
Status: fixed

**How it showed.** Simulator seed 910015317, `NeverEarly`.
**Cause.** A site keeps its word that a version was committed when the committed state stops proving that (`replica/src/ashore.rs`), unless the primary lacks the bytes. It asked the tentative state
about the bytes. There a deposed primary's `Stored`, which has yet to be committed, hides the present one's committed `Missing`. This was found by reading: the history's commands were not followed one by one.
**Fix.** The committed state must agree.
**Test.** `a-deposed-primarys-word-keeps-nothing-committed.ron` failed before and passes now, as do the other 318 kept histories. No new seeds have been run.
**Cost.** None known. New seeds should be watched for `CommitIsFinal`.
