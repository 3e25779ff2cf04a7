# Samba said that a file did not exist just as another site's version of it arrived
Status: fixed

**How it showed.** Found by a tester of the clients. While one site saved a file again and again, a client at another was now and then told `NT_STATUS_OBJECT_NAME_NOT_FOUND`.
**Cause.** Samba opens the name with `O_PATH` and calls `fstat`, and a trace shows it giving up after those two, with no call having failed. If the version arrives between them, the link count is 0,
which Samba takes to mean that there is no such file.
**Fix.** For Samba, a file keeps a link count of 1 while the name by which it was reached has a file (`metadata_for` in `fs/src/samba.rs`). The client gets the version that the lookup found, as any other program would.
**Test.** `tests/defects/saves/samba-misses-file-as-version-arrives.sh` showed it within seconds before, and holds now.
**Cost.** A client cannot tell by the link count that its open file has been replaced.
**Review.** By a tester, of the fix as it then was: 1,800 reads and 1,500 listings through Samba, while versions came in place, by rename, with changing modes and from a neighbour node, met no error or missing name. The test differs from the original only in its Cause comment, so is as strict; it fails on start and holds on the new build.
