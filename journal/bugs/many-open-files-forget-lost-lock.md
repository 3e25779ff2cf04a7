# With many files open, a restart forgets who has lost a lock
Status: fixed

Found by an independent stress test. Beside 4,200 open files, a script whose lock had gone with a restart saved over another's work with no error.

**Cause.** The search for descriptors on the old mount ended after 4,096 of them or 5 s, and the site's list of lost locks was cut at 4,096.

**Fix.** The search goes through every process, and passes over only one that keeps it waiting for 5 s at a single descriptor. The latest loss is remembered whole.

**Test.** `stress/many-open-files-forget-lost-lock.sh`.

**Cost.** A node that has given up root cannot see a descriptor beyond the 4,096th being closed, so that holder is refused until it ends.
