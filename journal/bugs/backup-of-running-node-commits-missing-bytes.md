# A backup that was copied from a running node called files committed that had no bytes
Status: fixed

**How it showed.** The packs were copied before the rows. After the restore a drawing was `committed` and gave `EIO` for good, and another site's `hawser wait` never returned. Found by a tester of the operator's tools.
**Cause.** A site looked for shown versions without bytes only when it had lost a node.
**Fix.** A node notes the inode number and time of birth of its `content` directory. If they differ at a start, its files are a copy, and the site makes that same search.
It is not made at every start, where bytes that are missing may come back, as when a volume has not been mounted. So a restore into the existing
`content` directory is not noticed, and the documents say to use an empty one.
**Test.** `tests/defects/recovery/backup-of-running-node-commits-missing-bytes.sh` failed before and passes now.
**Cost.** A small file, `place`. After such a restore, `hawser wait` lasts until the tree has been read through once.
**Review.** By a tester, of the fix as it then was: The fix has a regression: a start without the `content` volume is taken for a copy and gives up the files (unmounted-volume-gives-up-every-file). Moved and restored data directories of one and three nodes held. Its test is new, fails on the old build and passes now; e0d7408 changes no existing test.
