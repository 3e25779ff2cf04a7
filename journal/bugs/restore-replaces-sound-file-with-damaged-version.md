# A restore puts a damaged version in the place of a sound file
Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** `restore --version` exited 0, and the file gave `EIO` from then on.
- **Cause.** The restore asked the index whether the bytes were there. It then secured them as a save does, which trusts what its own node has just written.
- **Fix.** Every kind of restore reads the bytes from the disk first (`node/src/restore/bytes.rs`). Damage is mended from a neighbour or another site. Otherwise the file is named and left alone.
- **Test.** `tests/defects/operator/restore-replaces-sound-file-with-damaged-version.sh`.
- **Cost.** One reading of what is restored, and up to 10 s for each file that cannot be mended. Packs that have moved to a bucket are not read.
