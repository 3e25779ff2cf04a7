# A retirement takes the word of a third site's bucket
Status: fixed

**Found by** an independent test of the operator's tools.
**Promise.** P38 (a retirement that would lose an old version is refused without `--lose-history`), P32.
**How it showed.** While the primary is down, a vessel saves a survey and deletes it. Only Oslo has fetched it, and Oslo's bucket loses it. The vessel is away when it is retired. The command says that all it saved is "here or at other sites", and exits 0. The vessel had the last copy. The control loses no object.
**Cause.** crates/wan/src/wait/mark.rs answers `Topic::Vouches` by `secure_all`, whose `find_damage_in` reads nothing that is in a bucket.
**Fix.** A node with a bucket answers `Vouches` only after `find_all_damage_in` has found nothing. A bucket that is down counts as no, and marks nothing as damaged. `Keep` is unchanged: see [primary-commits-save-that-its-bucket-has-lost](primary-commits-save-that-its-bucket-has-lost.md).
**Cost.** The third site reads those versions from its bucket. If that takes over 50 s for one question, the retirement is refused until the absent site is back or the primary has fetched them.
**Test.** `tests/defects/operator/retiring-takes-word-of-third-sites-bucket.sh`.
