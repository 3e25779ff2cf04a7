# A report costs what it prints

## The problem

Every report searched all conflicts, or all lasting records of unread work, for each reader. [A tester's large returns](large-returns-at-a7fbd9a3.md) found five ways in which that shows:
`hawser conflicts` listed none of 200,000, one `resolve` took 6.6 s among 100,000, `status` took 0.7 s, `status.txt` 47 s, and 32 listings of `.hawser/unread` took 2 GB.

A conflict is stored nowhere. It is derived from the names in a directory, and in a merged directory from several members' names, which no index has. Its name, its kind and its id depend on
further rows: other names, databases' logs, the folders above it. So a count cannot simply be a term of `Totals`.

## Options

Only the last was built. The others were set aside by reasoning.

| Option | Why not, or why |
|---|---|
| Count in the commands, in stored rows | One rename can merge two folders and so open 100,000 conflicts, and no command may do that much. It also costs replay, and needs a level |
| Keep the last search until `conflict_changes` grows | That was the count's way. Each `resolve` and each slice of a catch-up outdates all of it |
| Search again only the directories that have changed | One folder can have all the conflicts |
| Mark places by hand from the changed rows | Each rule for names would need its mirror here, and one that is forgotten gives a wrong answer |
| **Keep pages in memory, each with the rows that it has read** | Chosen. A page is exact whatever its code reads, and nothing is stored |

## How it works

`tree/src/kept/pages.rs` divides the rows that list candidates into pages of 48 to 96 keys. It derives a page through rows that note every lookup and scan, as 32-bit hashes.
The site hands over the keys of each batch (`site/src/row_feed.rs`), and a page is stale if it has read one, or has one in its range. A reader derives the stale pages, on up to eight threads, and the next reader finds that done.
A node that is not catching up does it ahead, on half of one thread at most.

- **Conflicts** are kept by folder, in order, with their ids, their authors and the rights of the folders above. A list shares those folders, so it is of one moment and takes no memory of its own.
- **`hawser conflicts`** gets 200 at a time. It reads as fast as the node sends, so that a pager does not keep an old view of the store alive.
- **What a user has been shown**, for `resolve PATH`, took four strings and a path for each conflict and user. It is now 40 bytes, and the users who listed longest ago are forgotten beyond three million.
- **`/health`**, the console's charts and other sites' summaries print no count, and ask for none.

The simulator checks after every command that what was kept before it, and told of its changes, equals a search of the tree. That replaces its check of `conflict_changes`, which no report reads any more.

## Lasting records

Who may know of a record depends on the whole history of its path: each version's rights, its barriers, the folder that it was in. That takes 0.2 ms a record, and the sums in `hawser conflicts` and `status.txt` are each user's own.

| Option | Why not, or why |
|---|---|
| Build `.hawser/unread` once for all callers | They are shown different things |
| Keep each user's answer | Thirty-two users cost thirty-two times the work and the memory |
| Keep only the paths, and ask about the records in the folder that is listed | A user who may have none of them would still ask about all, to learn that no folder is theirs. Sums would ask about all too |
| **Sort a folder's records into classes** | Chosen. A class is a hash of all that rights depend on (`node/src/unread/classes.rs`), so a report asks about one record of each, and about each that it names |

The hash mirrors the rules of the history by hand. A test compares random histories, user by user, with asking about every record. A fault in it could give a wrong count or leave a file out, but could not name one.
`.hawser/unread` is no longer a tree that is built for each user: each lookup and each listing asks for itself, and so is current.

## What it gained

Processor time of the node, in the dev profile, on two cores of a machine at a load of 200 to 350. One run each. "Before" is the tester's figure for a7fbd9a3, on the same machine.

| | Before | After |
|---|---|---|
| `status`, with 100,000 conflicts | | Up to 30 ms |
| `status`, with 20,000 lasting records | 0.7 s with 100,000 | 3 ms |
| The first hundred lines of `conflicts`, of 100,000 | About 60 s | 130 to 250 ms |
| One `resolve`, among 30,000 and among 100,000 | 1.5 s, 6.6 s | 11 ms, 10 to 70 ms |
| `status.txt`, with 100,000 conflicts | 47 s | 40 to 70 ms |
| The node's peak memory through all of those, and a whole list | | From 515 to 536 MB |

## What stands in the way

- **The first report after a start, a large return, or a change to a folder above the conflicts** reads their pages, unless the node has had time to. That is 0.1 ms a conflict, on up to eight threads:
  after `mv` of a folder with 100,000, `status` took 10.7 s of processor time once. An id depends on its path, so only the count could be spared that.
- **A whole list** takes 0.6 ms a conflict, as before.
- **A search by words** in the console, and `hawser unread` of the whole tree, still look at every conflict or record. `status.txt` still looks at every unsent file.
- **A listing of `.hawser/unread`** stays in memory while it is open, at about 100 bytes a name.
- **Records in a million folders** are a million classes.
- Nothing was run at a million.
