# A restored folder had lost its quota
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After a delete and `hawser restore`, 3 MB went into a folder of 1 MB.

**Cause.** A quota names a directory's object, and a restore makes another. Any site may restore, but only the primary can set a quota.

**Fix.** A deleted folder's quota holds for the directory that has its place, however that was made. `hawser quota` on that directory replaces or lifts it.

**Test.** `tests/defects/commands/restored-folder-loses-its-quota.sh`.

**Cost.** A file's first write looks up each deleted folder that has a quota.
