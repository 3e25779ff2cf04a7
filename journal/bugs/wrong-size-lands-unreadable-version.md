# A site took a version whose size was not that of its bytes
Status: fixed

**How it showed.** By reading: a site vouched for bytes that it held, whatever size was claimed for them. A hostile member could so have an unreadable version shown and committed.
**Cause.** A size was checked only for a blob that had to be fetched.
**Fix.** `Store::find_damage_in`, which reads a version before it lands, compares each blob with the size that is claimed for it. Such a version stays incoming, and waits apart from the others, so the one before it is still shown.
**Test.** `bytes::nobody_vouches_for_bytes_that_another_site_names_with_a_wrong_size`, in `crates/site`, was written with the fix. No hostile member was run, so the waiting apart has no test.
**Cost.** When a batch cannot be landed, its files are read once more. What has moved to a bucket is not checked.
**Review.** Only read. No flaw was found.
