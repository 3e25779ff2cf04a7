# Stock Samba on the mount

We wanted no Samba module of our own: it would have to be rebuilt for each of Samba's releases. So the configuration does what it can, and
the mount does a few things differently (spelling, what counts as seen, the link count of a replaced file, and bytes that are not UTF-8) for a process named `smbd`. None gives it a right that others lack. Timings are medians from a
machine with a load of about 240 on 32 cores, so compare them only with each other.

## Case

On a miss Samba reads the whole directory in search of another spelling, and every new file begins with a miss.

- `case sensitive = yes` stops that, since the mount folds case anyway. But by Samba's source `*.dwg` would then miss `HULL.DWG`. Not tried.
- **The `glusterfs_fuse` module** asks for an extended attribute instead, and we answer it from the name index. A client that connects and
  misses 50 times among 100,000 names took 108 ms, against 3,708 ms without it; connecting alone was about 70 ms.

Samba takes any name that `stat` finds for the true spelling, so on a folding file system it sees `hull` to `HULL` as a collision.
The mount therefore finds only exact spellings for Samba, which then asks. The module also examines every mount of the machine at each
connection; in the lab that includes paused nodes, so there it is given a table of its own.

## Caching

Samba can take an oplock back when the kernel breaks a lease, but a replaced file is a new inode that nobody opens, and a client with a
batch oplock does not even ask again. So none is granted. We have not measured what that costs a Windows program.

## Access lists

The mount used to refuse POSIX lists. Samba can keep Windows lists without them (`ignore system acls`), but then every mode is 0666 or 0777,
the mount and `hawser conflicts` show everything to everybody, and nothing guards a path *through* a closed directory. So the mount has POSIX lists now.

The kernel asks for the list of each directory on a path that the caller does not own, and forgets it at the next lookup. Five levels
deep, in microseconds:

| | `stat` | open, read, close | save |
|---|---|---|---|
| The owner, before and after | 65, 66 | 206, 204 | 2,671, 2,412 |
| Another user | 75, 120 | 153, 207 | 2,956, 2,956 |

A switch would spare that, but a node with it off would give a list's mask to the whole group.

A list repeats the mode, and sites change the two as separate fields, so the repeated entries are always read from the mode. One race is
left: if a site removes a list while another widens it, the group can end with the wider mask.

`acl_xattr` is not the default. Its lists hold Windows ids, which differ between servers that share no domain, and a vessel may well have
none. It also stamps each list with the time, so no two sites' directories would have merged; that comparison now skips the stamp.

My first configuration had `map archive = no`, to keep files from being executable. smbtorture agreed with ext4 almost everywhere, because
dozens of cases failed on both: without the execute bit the owner lacks "full control", and a second open that asks for it is refused. A comparison
must count what fails on both sides too: a later run "agreed" because Samba had missed the edit that allows SMB 1.
`inherit acls` was another mistake: it cut a list's mask down to `create mask`.

`hide unreadable` made a listing of 2,000 files take 400 ms instead of 274. We kept it.

## The stale editor

Elsewhere, opening a file for reading counts as having seen it. Samba opens for reading and writing even to overwrite, and truncates afterwards,
so that rule would let a copy in Explorer replace an unseen version silently. For Samba only a read counts. And since one `smbd` acts for a whole
machine, a read does not count while that machine has the older version open: the reader is then a preview, and not the editor.

## Lock files

Two sites' `hull.dwl` clash, and the loser's program later deletes the *name*: the winner's file. That pinned the copy, which stayed for ever.

| Option | Why not |
|---|---|
| Hide such copies, or never replicate lock files | A new rule in the tree, the reference and the digest; and people lose the one hint that a drawing is open elsewhere |
| Delete only the caller's own, and move the other into the name | That move meets the other site's delete, and a move outlives a delete |
| **Delete the copies first, then the name** | Chosen. These are ordinary calls, so the tree's rules are as they were, and two equal deletes are no conflict. |

The first program to close takes the other's mark away. I also removed a lock file that had become a copy when Samba closed it,
believing that delete-on-close skips a name that has become another's. A trial showed that it deletes by name regardless, so that code is gone.

## A race between smbtorture's cases

On a loaded machine `smb2.read.position` once got `NT_STATUS_DELETE_PENDING`. The case before it hangs up with its file open. That `smbd` sets the file's times
before it gives up its share mode, and meanwhile the next case, some 70 ms later, deletes the file and makes it again. Setting the times takes 1 to 5 ms with disks in memory, and longer under load.

Loans and riders were suspected, wrongly. With that call delayed in `smbd` (`strace -f -e inject=utimensat:delay_enter=1s`), the same three cases fail on ext4, on ffea39cb and on this build.
So `scripts/compare-samba` runs each case alone, and waits until Samba has closed its files. With the same delay none fails. A group's cases still inherit each other's files, and a file that stays open for a minute is an error.
