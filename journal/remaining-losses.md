# Three known issues that are not inherent, and what each would take

[A tester refused](verdicts.md) the arguments for parts of K10, K9 and K55, and was right. **Only the first is built, for file bytes. The other two stay known issues.**
Their designs come from reading the code, and the figures from arithmetic.

## One bad sector at a site of one node (K10)

See [parity in the packs](parity.md), which also says what is left.

## Old versions that only the primary had (K9)

By reading, no site drops an old version because the primary has it. `Guarantee::protection` goes by age and author alone. An old version is at the primary alone in two ways:
it was replaced before any other site fetched it, or the others' disks were tight and it had no protection left.

| Option | Cost |
|---|---|
| A site keeps what it saved until two others have it | A full vessel refuses saves for history's sake, and the primary's own versions are not covered |
| Every site fetches every version | Catching up costs all versions and not the net change, which is what makes a vessel's return short |
| **One office, named by a rule, fetches all history** | The one to build: a second archive on one disk, and each saved change over one more link |

The fetching exists. `hawser wait --site PRIMARY` at a former primary's heir brings every old version and deleted file (`wan/src/fetch/history.rs`). The rule would run that from a bookmark in the log,
below all other traffic, and `status` would say how far behind it is. It needs a rule at a new level. What is lost is then only what had not crossed yet, which no system keeps.
Until then, [a backup](../docs/backups.md) of the primary has its history.

## Work under a right that has been taken away (K55)

Ola is taken off a folder ashore while he is at sea. His saves there must be kept. They need not take the name, and his moves and deletes need not stand.

The primary already does just that to [a void entry](void-entries.md): it commits it between two of its own (`replica/src/revoked/shield.rs`). What is missing is the test, which has three parts.

| Needed | Cost |
|---|---|
| Who the author is. An entry has a user and no groups, and a site's own machines decide those | The groups in each entry, or a hash and a table. Most entries set it, so it needs a column in `wan`. Samba and NFS act for users whose groups only they know |
| Whether the right was gone at the commit, and the author had not heard | A check of every directory above each object, at the primary, for each entry. It can be skipped unless access has been narrowed since the entry's site last acknowledged, which needs an index of those changes |
| Whether the kernel would have refused | A second copy of its rules: modes, access lists, sticky bits, and descriptors that were opened in time |

Being taken out of a group is no change to the tree at all, so the primary could see only `chmod`, `chown` and access lists. And each wrong guess undoes honest work: closing a finished project
would turn three weeks of a vessel's edits into conflict copies, and undo its renames. That is a copy and no loss, so the order of trades allows it. It is about the size of the work on void entries.
