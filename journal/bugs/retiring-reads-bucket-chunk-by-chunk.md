# A retirement read a bucket one chunk at a time
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** The primary has 24 MB in a bucket. `verify` reads them in under a second. `site retire` takes tens of seconds, at under 1 MB/s. `restore --version` of the one file is as slow, and so is an `import` of small files that are there already. In the control there is no bucket.
**Cause.** crates/content/src/damage.rs, `find_all_damage_in`, asks the bucket for one chunk at a time, and waits for each.
**Fix.** It scrubs the packs whole first, as `verify` does. A restore reads 16 chunks at once. An import takes the bucket's word again, which the README lists.
**Test.** `tests/defects/operator/retiring-reads-bucket-chunk-by-chunk.sh`.
**Cost.** A retirement downloads the bucket once.
