# A bucket's outage hung a large save that was under way
Status: open

**How it showed.** A large new file is being written when the site's S3 cluster goes down. Its `fsync` and `close` hang until the cluster is back, on an almost empty disk. docs/operations.md, "Content in an S3 cluster": "Saves go on until its disk is full", and only older files wait.
**Cause.** From reading the code at 0e48e28: probably crates/content/src/offload.rs, `offload`: it moves packs that hold the pieces of unsaved files. The save joins those pieces with `Writer::copy` (crates/fs/src/stage/mod.rs, `build`), which reads their lists and seams, and so waits in `Remote::get`.
**Fix.** Not reached. The script suggests a remedy.
**Test.** `tests/defects/bytes/bucket-outage-hangs-save-under-way.sh`, which is expected to fail.
