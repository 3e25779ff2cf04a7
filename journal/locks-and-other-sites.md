# Locks, databases and other sites

## The problem

Another site's version arrives under a new inode number, and locks go by inode number. So after it arrived, two programs on one node could
hold the same `flock`. With SQLite in WAL mode one `SELECT` at a second site, and a later one beside the writer, lost 38 and 40 of 80
acknowledged commits in our two runs, with no error or copy. There were two causes, and only the first is about locks:

1. The writer's files were replaced and deleted under it.
2. **SQLite's readers write.** Whoever finds a journal or a log that no live program has locked takes it for the remains of a crash, writes it
   into the database, and deletes it. At another site no program ever has it locked.

## Keeping a locked file as it is

| Option | Verdict |
|---|---|
| Do not fetch or land a locked file's bytes | No. A rename or a delete needs no bytes, and the primary could not say `stored` for the fleet. |
| Make every lock a draft, since a draft already hides other sites' changes | No. A lock that meets no change would still rewrite the record twice, and SQLite takes several for each query. Drafts also count as unfinished work everywhere. |
| **Freeze a record when a change meets a lock** | Chosen (`tree/src/frozen.rs`). |

These were compared on paper. The first lock on a file writes one row, and the last removes it. At the end of each command the tree looks at the files that
the log has changed, as it did already for vacated names, and gives back their old faces to those that a lock covers. The objects are untouched, so commits,
replay and reclaiming know nothing of it. A local save on a frozen file is sealed as usual; it forks if it must, and the file is frozen again with the new face.

A change of attributes alone is not held back. Otherwise anybody who can open a file could put off a `chmod` by locking it.

**Freezing was not enough for exclusion.** A waiter has the old inode open. When the holder lets go, the new version is shown, the waiter gets its lock on the old
inode, and a newcomer gets one on the new. So a lock on an inode that another site has displaced is entered for the name's new holder too. We did not move the
waiter's handle to the new version: other readers share its page cache, and were promised the version that they opened.

**Mappings.** FUSE has no `mmap` request. Treating every file that is open for reading and writing as locked would have held back far too much. The node reads
`/proc/PID/maps` of the processes that have such a handle, and falls back on the first page that is written back.

## Databases

With freezing alone, every `SELECT` at a second site would still checkpoint the log that it had been sent. That makes a version, which forks against the writer's,
and may be the first to arrive. Bytes also land in any order, so a reader could find a new database beside an old log, and write the mixture.

| Option | Verdict |
|---|---|
| Send all the files, land them together, and have the writer's saves keep the name | A conflict copy for each reader's visit |
| The same, and throw away what a reader's visit wrote | It removes bytes on a guess |
| Send only the database while it is in use | Right for a journal. But a service with a WAL would send nothing until it closed or had written 4 MB. |
| **The same, and send it with the log's commits copied in** | Chosen (`fs/src/database/`). It takes about two hundred lines that read SQLite's documented formats. |

The copy is only what other sites are shown: a held file already had a public content apart from its own. A reader elsewhere finds no log, so it has nothing to write.

**My wrong guess** was that a log is left behind only by a crash. The test with ten databases failed in three of five runs on sites of three nodes, with conflict
copies of `-wal` and `-shm`. Two connections that close at the same moment each see the other's lock, and neither clears up; locks that take a round of the site log
make that common. A killed writer and a read-only connection leave them too. Now the node finishes that job when the last lock ends, in one command that is
refused if anybody has locked the database again. It does so only for files that were in use, and that have SQLite's format: `cp` of a database and its log leaves both.

I left dead nodes and hot journals at that, as too rare to matter. The promise checker soon had a site that only read end up with a conflict copy (seed 200600). So a dead node's
holds on a database now pass to no node, and the leader clears up after it; and a hot journal is rolled back like a log is copied in.
The checker also restored a site from a backup made in mid-transaction (seed 300601). The old journal spread to every site and rolled back a much newer database. Now it never leaves
the site. Until it has been cleared up the database stays frozen, so that it meets only its own version, and the result claims no name.

What still reaches other sites is a database that somebody copies with its companion, or a journal that spans several databases. For those:

- A save of a database claims its name if this site wrote the companion. Recovering from another site's companion does not, so the writer keeps the name.
- A companion's change waits while its database is incoming. Otherwise a reader's delete of the log, which needs no bytes, would reach the writer's site before the
  database that has those commits.
- A companion that is removed does not wait to be refilled. A journal is refilled by every transaction, and would never be seen to go.

**WAL mode on two nodes of one site** shares memory that two machines do not have. The documents used to ask people not to try. Now locks on `-shm` exclude those from
other nodes, so SQLite waits and then reports an error. Making the mapping coherent at each lock would take byte-wise differences of pages and three saves for each
transaction; we did not build it.

SQLite tries a hundred times in its ten seconds, and on a busy site that took up to 30 s. Each try cost two rounds of the site log: a `chown` to the owner that the file has already, and
the question who holds the lock. A companion's `chown` that changes nothing now does nothing, and a node that can see another's lock on the index says so without asking.

## What the promise checker found

- **A name changed hands under a lock**, though no file had changed. It was contested, and a commit had changed the order of its forks. Any change of rank at a contested name now freezes too.
- **Two nodes held one `flock`.** The kernel names such an owner by an address that it soon uses again, so a late release ended the next open's lock. The owner is now our own handle.
- **A node that had been given up went on with its database.** Saves were refused only for the file that was locked, and SQLite locks neither journal nor log. One writer's rollback undid
  another's seven commits, and another's commits went to a log that had been removed. A companion's writes now stand or fall with the lock on its database.

## When a save is refused

A second connection beside a WAL writer returned only the checkpointed rows as the disk filled (checker seeds 200700 and 1000701), and a committed row was lost for good
(1700000011 and 1700000038). A refused save at an unlock dropped the file's writes. For `-shm` that put an older index back, and the next writer wrote over commits in the log.
With real SQLite on a full disk it happened every time: 40 rows of 200.

The index was only the first case. Dropping writes is what a crash does, and SQLite survives a crash because *all* its programs die with it. Here they live on, and go by what they
wrote: the index names frames of the log, and says which pages a checkpoint has copied. The same holds for any memory that programs share by mapping a file.

| Option | Verdict |
|---|---|
| Drop the writes, and fail every program that has the database open | Sound, but a commit made with `synchronous = normal` is gone, which a full ext4 never does. Each service would also have to be restarted. |
| Keep every locked file's writes until there is room | No. The next holder of the lock on that node would read a document that its writer's close then drops. |
| **Keep the writes of databases and mappings, and keep other nodes out meanwhile** | Chosen (`fs/src/refusals.rs`). The node takes a lock of its own, so all that is true of locks applies: it freezes the file, shows in status, and is lost with the node. |

The price is that a database whose last writes were refused is busy for the site's other nodes until there is room.

**The index is never saved** (`fs/src/database/index.rs`). A refused page of a mapping cannot be reported to anybody, and saving it served nobody: SQLite's first connection builds it afresh.
A name is not enough to stop saving a file, so it counts as an index only while the byte is locked that SQLite locks first.

Reading for relatives found four more. Each has a test with real SQLite, which failed before.

- **A reader whose node had been given up answered from its old index** (then seen in 1700000029). Only writes were refused. Now so are its locks on the index, and its reads,
  with `ENOLCK` because SQLite reports `EIO` as corruption. The checker used to excuse any answer from such a node.
- **The index and an empty log went with the node that had made them**, even if another node was using them by then. The next connection made a second index, and the
  first came back as a conflict copy at its next save. That would explain 1700000022, whose record was not kept. They now wait to be cleared up like the database's other files.
- **A log parted from its database.** In a directory that is two merged ones, new files went to the first. When another site's rename parted the two, `-wal` went the other way.
- A refused close of the log ended its hold, and so sent it to other sites.

## `hawser wait` and databases

In 1700000032 a database with a journal lacked a row after `hawser wait`. That record was not kept either. We found no way for a new connection to lack it, but an older one does every
time: it goes on with the version that it opened, as documented, and the checker's readers keep their connections. The check now goes by when the connection began.

I took that for the whole of it, until 1700000005 lacked a row in WAL mode. A wait outlasts the drafts that exist when it begins, and the log's was one. But copying its commits into
the database made a newer draft, which lingered for 2 s. That one is now sealed at once. The opposite fault was there too: a log that is written without a pause always has
more, so a wait could go on for as long. It now ends with the second version of the database that is sent after it began.

## A directory at a locked name

A directory cannot be frozen: what is in it would be shown nowhere, and one that stays at its old place can close a loop. Nor can a file that has not changed, but
whose directory has merged with the locked file's. So the *name* is kept instead, and the others are shown as conflict copies until the lock ends.

| Option | Verdict |
|---|---|
| A row for each locked file that has its name, which listings consult | Built first. It costs a row and a lookup at every lock, and each call must keep the row true. It left the name of the `-wal` open to another database's log, and merged files that part needed a rule of their own, which put off a `chmod`. |
| **Compare the locked names before and after each command, and mark a file that has lost one** | Chosen (`tree/src/locked_names.rs`). It asks what happened and not why, so one rule covers all of those. A lock that meets nothing costs nothing. |

A review found that a merge could still bring a log to a database that had none, and SQLite would take it for its own. It is now frozen under a conflict name.
Random seeds seldom merge directories under a lock, so stories and kept histories do.

## What the simulator found

Another site resolved this site's conflict copy into a file that was locked here. The copy went at once and the locked file kept its old bytes, so the save was shown nowhere until the
lock ended. Drafts had had the same bug, and the same cure serves: a file stays while its bytes are hidden behind a frozen one.

About one seed with locks in 6,000 failed after that, none with lost bytes. [Their causes](simulation.md#the-last-thirteen) were in how a frozen file and a draft rank against each other.

## Open

- A `-wal` that was copied into one of two merged directories, beside a database in the other, goes with its own when they part, lock or no lock.
- A connection in WAL mode that has lost its locks with its node makes the others that share its index fail, until it closes.
- Writes that are kept for lack of room are only in memory. If their node crashes first, or [stops](bugs/stop-loses-commits-that-wait-for-room.md) with more than the reserve can take, they are lost, like any that were not synced. That goes to the node's log, and raises no alarm.
- When a half-written database is copied in with its journal, another site may land the one before the other, and read it wrongly until that comes. It writes nothing then.
- If a locked file is deleted elsewhere and the retention passes, a later save to it goes to `Recovered/`.
- If the database's name was already contested, a reader's recovery claims it like any save there.

## The exact rules in 0.3.0

This is the long form of what [the manual](../docs/sqlite.md) says of SQLite, with the rare cases that it leaves out.

- A connection that has lost its lock fails its queries too, rather than answer from an old state. In WAL mode so do all that share its index.
- A connection that has been refused the write lock three times in quick succession is refused most of its next read locks too, while another has the write lock.
  That keeps its retries cheap. If it then only wants to read, its busy handler gets it through within eight tries.
- [Nothing is swapped under a lock](../docs/semantics.md#locks-and-other-sites), and that covers `NAME-wal`, `NAME-shm` and `NAME-journal`. A file that was renamed over any of these stays under its old name meanwhile.
  When directories merge, a locked database that becomes a copy takes them along. A locked file that is itself called `NAME-wal` keeps that name if `NAME` had no log.
- Its journal and log stay at the site while it is in use. Its index, `NAME-shm`, stays in the memory of the node that uses it, and shows as empty on the others.
  Other sites get the database alone, and always whole: after each transaction,
  or in WAL mode every few seconds with the log's commits copied in.
- A connection whose version was replaced while it had no lock cannot use the log or journal beside the name. Its commits fail, and so do its queries once that log has commits. Its checkpoints are busy.
  Close it: while it has a lock, its process's other connections to that name fail likewise.
- If the last program leaves a log or a hot journal behind, because it or its node died or it could only read, the site recovers the database and removes
  them, as the next program would have. A log beside any database but the one that its writer had locked is left alone.
- So is the journal of a transaction over several databases, unless its super-journal, `NAME-mj…`, is in the tree. Only the writer's machine can tell whether that was committed.
  Query the database there; until then it is busy at other sites. If that machine is gone, delete the journal to take the database as it is.
- A database that is deleted while it is open has all its commits in the history. On a full disk they stay in its log, and `hawser restore` brings back both.
  If the program's node is silent, the delete waits until that has lost its locks.
- Files that are copied into the tree, or left alone like that, reach other sites as they are, and [in the order of their copying](../docs/conflicts.md#units). A reader there then recovers the
  database, which makes a version of its own. If the writer has gone on meanwhile, the writer's version keeps the name and the reader's is a copy.
