# When an open file is finished

## The problem

FUSE does not say which `close` is the last, and sends its release only after that has returned. Nor can a site tell a paused node from a dead one.
Up to 0ec16ca0 the mount guessed: from the system call that a closer was in, from who had the file as its output, from process names and from timers. A `Writer` had 14 fields, and its `Closing` seven states.
After 10 s of silence the site set each rewrite aside, and the node tried to undo that by name when it came back. The mechanism bred 60 bugs, and some of its scripts demanded opposite results from the same calls.

## The design

**One state machine for each open file**, in `crates/file_state`. Its events are the kernel's requests, and its actions are `Save`, `Release`, `BreakOff`, `Discard` and `Share`. Its five rules head `lib.rs`.
`fs/src/open/closing.rs` turns calls into events, and `fs/src/open/finishing.rs` carries the actions out, in the file's turn. SQLite's code says what an `fsync` means (`Role::sync`) and which journal goes first.

**The tree joins the nodes' verdicts** (`tree/src/local/hold.rs`), and does three things with a version that is not finished:

| When | What happens | Where |
|---|---|---|
| Its node restarts or is removed, or its program gives it up | It is *set aside*: a conflict copy, or `NAME (unfinished from …)` if nothing else has the name | `unfinished.rs` |
| It has been held for ten minutes and is new or has been closed, or `hawser wait` has waited 20 s for it | It is *shared*: a second file under the marked name, for its owner alone, which goes in the entry that ends the hold | `unfinished.rs` |
| Its node is silent | Its hold is *suspended*. The last finished version stands in, and the copy stays held. The node's next order undoes that, in the site log, before it does anything else | `silence.rs` |

A copy's mark, `hawser.unfinished`, names the node that wrote it. Only that node's save, or one that replaces all, takes the name back.
Suspension, sharing and the copy of writes under a lost lock need level 5. Below it, held bytes wait for their release, and a silence is handled as in 0ec16ca0 (`resume.rs`, `fs/src/open/comeback.rs`): a new file keeps its name, and a rewrite's node takes it up again.

## Options

**Silence as a mere view, with no row changed.** That was the plan: the name would derive the last finished version, and the half a copy. It was worked through on paper, and not built.

- Handles force two inode numbers. The paused program must go on with the half, and a program that opens the name meanwhile with the old bytes. So one slot would show two faces, and every edit assumes one.
- A draft masks other sites' changes to its object. A node that stayed dead would keep its site from converging.
- Closed bytes must travel within ten minutes, which needs a real copy anyway.

So the rows do change, and what is kept of the plan is what can be observed: silence logs nothing, the stand-in is found by its inode number wherever it has moved, and the return is one atomic step that no code in the mount knows of.

A second developer looked again, and did not build it either. The way would be for `Record::faces` to give two faces for a silent node's slot, and for any call but a rename or a change of attributes to set the file aside first.
But `Edit::slot_of` and all that seals or resolves expect a slot behind each face, and panic on every node if there is none. That needs more seeds than there was time for.
The claim that nothing can be observed was tested instead, on the files of random histories. It failed in 51 seeds of 150: the copy of an overwritten close stayed, and went to other sites, and merged files left an empty copy. Both are now undone too.
Two differences remain. What another site has done behind the draft comes through at the silence, and not at the release. And a `hawser wait` during the silence sends the copies.

A third look asked what level 5 would allow, and found that the rule as written is not worth having. Nothing was built.

| Way | What it deletes | Why not |
|---|---|---|
| Two faces for one slot, set aside by the first call that changes either | Nothing. That call needs all of `silence.rs`, and so does the return after it | It adds a second path to every edit. The stand-in's inode number has to be kept in a row all the same |
| The same view in the mount, over unchanged rows | Nothing, likewise | `status`, the console, backups and bundles would each need it too |
| No view: the half keeps its name at its site, and stays held until its node restarts | The stand-in and the return, most of `silence.rs` | Colleagues would open half a drawing for as long as the node is dead, and a client that fails over would find it. That is a wrong answer |

Both differences that can be observed come from the need to converge beside a dead node, and any of these would have them. The third way is right for a file that has just been closed, which must keep its name anyway, and is taken for that.

**No offsets at all.** The plan let a handle hold from its first write until it syncs, whatever it wrote. Then a program that has changed one record, and sits idle, holds back another's synced record, and a crash takes that from the name.
That breaks P8 (`synced-record-is-taken-back`). Letting any sync finish all breaks P10 (`patcher-publishes-half-a-rewrite`). So one fact about offsets stays: whether an open began at byte 0 and went on from there.

**Forks.** A server may write in one process and sync in a fork (`sync-through-another-open`). That went by process names, and now goes by the kernel's `PF_FORKNOEXEC`. If `/proc` is silent, the sync finishes nothing.

**A close within the last second.** The plan let any close keep the name if it was the last event. The children of `script > file` close it all the time, so most crashes would publish half of it.
Only the closes in an open's first second of closing count. The price is that a crash between such a script's last close and its release makes the whole output a copy.

**`wait` for closed bytes.** To wait until they are finished would hang a script whose own output is on the mount. It fetches them under the marked name after 20 s.

## Wrong guesses

- That a close which may be the last lets another node's save begin afresh. Two nodes' restatements then made a half public. The holds now merge, and the overwritten close is kept for a copy.
- That emptying an empty file changes nothing. `echo >/dev/stderr` then finished its job's output.
- That a paused node's emptied file could get its copy at once. Any pause during `command > file` would have shown one. It comes only if the node does not return.
- That the old way back could go at once. Either release may lead a half-upgraded site, and either may write, so both must read and write the same rows. A tester's finished saves stayed copies.
- That a `wait` need only look for silent nodes when it begins. It now looks again at its end.
  Nor is it enough to wait for the nodes that count as down: one that has just been killed does not. Each node that holds a file must answer, or be given up.
- That whoever removes a silent node's copy means the file. A tester's colleague tidied it away, and the program's later save was lost. The return now brings the file back all the same.
- That an open file which has merged with another site's can hand back that one's time when they part. A call then changes another file. They now show the finished one's time from the start.
- That a refused close leaves staged writes for the next open to wait out. After a shell's redirection the site has the empty file and nothing is staged, so `cat` could be quicker than the release.
- That an open file which is renamed over another may fall back to what it had synced. That was a header, and took a whole drawing's place (`other-nodes-rename-leaves-writes-behind`).

## What no system can do

A program that closes a duplicate and goes on makes the same requests whether it has saved or paused (`first-save-through-duplicate-loses-its-name`, `half-closed-through-duplicate-takes-the-name`).
So does one that empties a file and closes it, whether or not a job has inherited it. One of each pair must get a copy. A log that is opened with `O_TRUNC` is written as a document is, and stays until it is finished.

A node that falls silent within a second of an open's first close has either died after a save, or paused between two commands of `{ a; b; } >file`. Until it is heard, the site cannot tell which.
The first needs the bytes under their name at all sites in the end, and at once for a `hawser wait`, since no site may depend on a minority. The second needs them never to get there.
So they stay held for five minutes, or until a `wait`, and no longer. To send them under the marked name would only move the wrong answer: `wait` would return, and an ordinary save not have its name. Nobody has checked this argument yet.

## Bugs that this ends

| Bug | Now | Test |
|---|---|---|
| A crash after a directory's sync published an empty file | An empty file that nobody finished goes | `crash-after-directory-sync-publishes-empty-file` |
| A rename during a pause parted a file from its save | The stand-in is followed | `rename-during-pause-parts-file-from-its-save` |
| A pause hid a new file | The return brings it back | `pause-hides-new-file-until-saved` |
| A pause lost commits that had no journal | They become a copy | `pause-drops-commits-that-have-no-journal` |
| K26, K146: half a file under its name elsewhere | The marked name | `paused-duplicate-publishes-half-a-rewrite`, `stop-calls-half-a-file-finished`, `a_slow_new_file_travels_under_a_marked_name_and_a_rewrite_never` |
| K30: an empty close took the name | It finishes nothing | `crash-after-empty-close-gives-it-the-name` |
| `resolve` logged the time of an open file that had merged | Merged files share a finished one's time | `simulated-resolve-publishes-file-before-its-release` |
| A stop undid the removal of an attribute | The old version loses it too | `stop-in-rewrite-undoes-removal-of-attribute` |

## Checks

- `cargo test -p hawser-file-state`: every sequence of six calls by two handles, with pauses, against a list of writes, and a crash after each call.
- `cargo test -p hawser-sim unfinished`: the machine on a real replica, for every sequence of five steps with silences and a colleague, and then a crash or an end.
  It also runs on the files that 100 random histories have made, on a copy of the rows, with a pause and a crash after each step.

## What is left

- Silence still changes rows, as said above.
- `resume.rs` and `comeback.rs` can go once no fleet may be below level 5.
- The simulator's own users make no unfinished rewrite, so no other site ever receives one there.
- No story forces an open between a refused close and its release.
- `make audit` has not run on this.
- `fs` is still one object. `crates/fs/layers` gives the order that its modules should have, and lists the uses that point upward; `scripts/lint-layers` lets that list only shrink.
  Most come from `open`, whose calls run hooks of locks, SQLite and Samba. Next: move `opening.rs`, `writing.rs`, `closing.rs` and `appends.rs` into a layer above those, and put the callbacks of `Shared` behind traits.
- Refused writes, mappings and databases are in no exhaustive test.

## The exact rules in 0.3.0

This is the long form of what [the manual](../docs/semantics.md) says, with the thresholds and rare cases that it leaves out.

### Calls

| Call | What differs |
|---|---|
| `write` | It fails with `ENOSPC` if it would not fit. [One that was accepted has its room](../docs/content.md#a-write-has-its-room). Up to 48 MiB a file and 256 MiB a node are staged in memory, and the rest on disk |
| `mmap` | Pages are staged when the kernel writes them back, by default after 30 s, or just after `munmap`. On a full disk, those beyond a sixteenth of it stay in memory, `msync`, `fsync` and `close` report `ENOSPC`, and an unlock waits |
| `rename` | It first makes the file's staged writes durable. If that fails, or the file is new and its node is silent, it replaces nothing, and takes no name that was vacated in the last 2 s. It is a save only if the file is [new](../docs/conflicts.md#programs-that-save-by-replacing-the-file) |
| `unlink` | To create another file under the name within 2 s is a rewrite, so a crash before that is finished brings the old file back. It does not once that user, or the new file's program, has synced the directory. A [lock file](../docs/conflicts.md#lock-files) takes its small copies along |
| Times | Reading does not change the access time. Access and change times belong to one site. A file's change time is that of its last write on the node where that was made, and that of the save on the others. Gaining or losing a conflict name changes it, as a rename does. When large directories merge or part, that follows at some 10,000 names a second. |
| A directory's modification time | One that is set, as by `cp -a`, `tar`, `rsync` or an import, shows at every site until a name next comes or goes there. From then on each site shows when the name did so at that site. A site that gets the directory's contents with a whole state, and neither by the log nor by a seed, shows when they came. |
| Limits | Names of 255 bytes, files of 8 TiB. Directories nest 512 deep: a `mkdir` or `rename` that would go deeper fails with `ENAMETOOLONG`. Moves at two sites can add up to more, and such a tree can be read, changed and taken apart. |

A program that is overwriting a file, and has a `write` refused, gets that error from `close` and an unlock too, until it has written all that was refused. So does its `fsync`, if it had emptied the file.
The file keeps its last finished version. Of a new file or a log, what fitted is saved. Once writes have been thrown away, descriptors that could have read them may only append or empty the file.

### Files that stay open

An open that has written is **finished** when it is synced, when its last descriptor is gone, or when it unlocks the file and its process has no other lock on it (not so through Samba).
A file is finished when all that have written to it are, on every node. **A program that keeps a duplicate of its descriptor must call `fsync`.**

- The marked file of an open one is for that file's owner alone (mode 600), follows it to another folder, and goes when it is finished. One that a crash has left keeps its rights, is listed by `hawser conflicts`, and `hawser resolve --keep copy` gives it the name. `hawser status` calls both `unfinished`.
- The kernel does not say which close is the last. If a node dies within a second of an open's first close, those bytes keep the name, unless the file was only emptied: that leaves an empty copy.
  What earlier closes had saved, and was overwritten since, becomes a copy too.
- One program's opens finish together, and so do those of its forks. Programs that each change only their own records finish the file for one another by `fsync`. One that begins at byte 0, and goes on from there, is rewriting it.
- Whoever empties the file does not wait for earlier writers, unless they have emptied it too, or it was opened as `/dev/stderr` is. Whoever adds to another's unfinished file shares its fate.
- A rotated log, a database's journal and a file whose removal was synced do not come back when their successors are broken off.
- **A node that is silent for 10 s** may only be paused. Other nodes show its files as after a crash, and other sites hear nothing for five minutes, or until a `hawser wait`. They then get the copies, and under its real name a file that was closed in that last second.
  When the node is back, each file has its name again, even if its copy was removed, and keeps any rename or `chmod`.
  If the last finished version has been saved, locked or given other privileges meanwhile, the file stays a copy until its program saves it.

### Several nodes, and locks

- A truncation cuts only what the file had when it was called. Other nodes' later appends go to the end, and their ranges stay in a copy. Of two programs that both empty a file and write it, the last to save wins.
- If one node deletes or replaces a file while another has writes to it staged, their save brings it back, with its directories: as a conflict copy, if its name is taken. To be rid of such a file, remove it on its writer's node.
- A lock goes to the waiter that asked first and can take it, for up to 1,024 waiters. As on Linux, readers that overlap can keep a writer waiting. A node that does not take its turn for 2 s loses its places.
- If the save at an unlock fails, its writes are dropped, and their descriptors report the error from then on. Another user who has written nothing cannot cause that.
- **A lost lock stops the program that held it.** A node that is silent for 10 s, or restarts, loses its locks. Until such a program unlocks or closes that file, every change that it makes on the mount fails with `EIO`,
  and its staged writes become a copy. The same holds for the processes that it has started, or that share its `flock`. A file made with `O_EXCL` counts as a lock until it is closed or synced.

### Other sites

- A version arrives whole, with a new inode number. A program that has the file open keeps reading the version that it opened, which then has a link count of 0 (but not for Samba).
- **The stale editor.** The same happens when a process read or saved a file, closed it, and later writes over that name in any way, without having read any of the newer version.
  An append replaces nothing, and in a conflict may [go to this site's own side](../docs/conflicts.md#appending-at-two-sites).
- For that, a node remembers 262,144 names or more of each running process, and about a million in all, also across its own restart (in `/run/hawser-editors`). It keeps as many for [Samba's users](../docs/windows.md#what-users-see).
  Other processes may [delete, empty or rename for it](../docs/conflicts.md#a-drawing-that-was-open-all-along). A program that reads in one process and writes in another, or whose processes are hidden in `/proc`, leaves [a lasting record](../docs/conflicts.md#unread-work) in place of the copy.

**Nothing is swapped under a lock.** While any program at a site holds a lock on a file, or maps it shared and writable:

- Another site's version, rename or delete of it stays incoming, and so does any other file that comes to its name. Changes of attributes, and moves of its directories, go through. Whoever they shut out can no longer open it.
- A directory that comes to its name, or a file that a merging directory brings, is shown as a conflict copy. If two locked files meet so, one becomes a copy.
- Commits go on. `hawser status`, and a `hawser wait` that times out, name the holder. When the last lock ends, the sites converge.

A program may lock a file that it opened before another site's version arrived. It still reads the old version, and its lock also keeps out those who lock the new one.
