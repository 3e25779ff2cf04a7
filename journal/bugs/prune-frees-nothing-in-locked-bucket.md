# Pruning said that it had freed room which a bucket kept
Status: fixed

**Found by** a tester, on Ceph.
**How it showed.** "has freed 10.5 MB", and a bucket with Object Lock held as much as before.
**Cause.** A delete there only adds a marker, and a listing hides the object.
**Fix.** If the server answers with `x-amz-delete-marker`, the command says that the bucket keeps the bytes, and how to free them. It does not delete versions, since keeping them is what such a bucket is for.
**Test.** `tests/defects/reported/prune-frees-nothing-in-locked-bucket.sh`.
**Cost.** None.
