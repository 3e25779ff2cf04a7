# A version that the primary lacked was called committed
Status: fixed

**How it showed.** Simulator seed 3500044215, `NeverEarly`, after a takeover.
**Cause.** The committed entries had deleted the version, so the new primary did not take back the old one's word that it held the bytes. A tentative
move revived it, and that word counted again.
**Fix.** A version that only a tentative entry revives is tentative (`is_ashore` in `replica/src/status.rs`).
**Test.** `a-version-that-is-only-tentatively-revived-is-not-committed.ron` failed before and passes now. The fourth failing history of that campaign,
3500054385, was a fault of the check.
**Cost.** None known.
