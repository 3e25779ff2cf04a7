# At other sites, a directory whose date was once set keeps it when a file in it is replaced
Status: fixed

**Found by** an independent test of real programs.
**How it showed.** `tar` had dated a directory 2019. After `sed -i` on a file in it, the office showed today's date, and the vessel 2019 for good.
**Cause.** The log has a save by replacement as a new version, like a save in place. Only the site that made the calls saw names come and go.
**Fix.** That site logs a change of no attributes for the directory, on which every site ends the time that was set (`crates/tree/src/shown/listing.rs`). The rules do nothing with it, as before.
To end the time at every version that lands would be wrong for a save in place. To log the new time would take an entry for each later save too.
**Test.** `tests/defects/programs/replaced-file-leaves-directory-its-old-date.sh`.
**Cost.** One more entry, at the first such save after a directory was dated. A site with an earlier release accepts it, and keeps the old date.
