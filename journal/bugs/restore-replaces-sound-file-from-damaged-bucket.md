# A restore put a version that the bucket had spoilt over a sound file
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** As in restore-replaces-sound-file-with-damaged-version, but the old version lies in a bucket. `restore --version` exits 0, and the drawing, which was sound, then gives EIO. The control leaves out the damage.
**Cause.** crates/node/src/restore/bytes.rs relies on `Store::find_damage_in`, which calls whatever is in a bucket sound without reading it.
**Fix.** As for [a retirement](retiring-overlooks-object-lost-from-bucket.md).
**Test.** `tests/defects/operator/restore-replaces-sound-file-from-damaged-bucket.sh`.
**Cost.** A restore downloads each version that it brings back, and fails while the bucket is down.
