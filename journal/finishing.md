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
| It has been held for ten minutes and is new or has been closed, or `hawser wait` has waited 20 s for it | It is *shared*: a second file under the marked name, which goes in the entry that ends the hold | `unfinished.rs` |
| Its node is silent | Its hold is *suspended*. The last finished version stands in, and the copy stays held. The node's next order undoes that, in the site log, before it does anything else | `silence.rs` |

A copy's mark, `hawser.unfinished`, names the node that wrote it. Only that node's save, or one that replaces all, takes the name back. That replaces the rows that `resume.rs` kept.
Suspension, sharing and the copy of writes under a lost lock need level 5. Below it, silence ends the hold, a save after a pause leaves a needless copy, and held bytes wait for their release.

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
- That a `wait` need only look for silent nodes when it begins. It now looks again at its end.
  Nor is it enough to wait for the nodes that count as down: one that has just been killed does not. Each node that holds a file must answer, or be given up.
- That whoever removes a silent node's copy means the file. A tester's colleague tidied it away, and the program's later save was lost. The return now brings the file back all the same.
- That an open file which has merged with another site's can hand back that one's time when they part. A call then changes another file. They now show the finished one's time from the start.
- That a refused close leaves staged writes for the next open to wait out. After a shell's redirection the site has the empty file and nothing is staged, so `cat` could be quicker than the release.
- That an open file which is renamed over another may fall back to what it had synced. That was a header, and took a whole drawing's place (`other-nodes-rename-leaves-writes-behind`).

## What no system can do

A program that closes a duplicate and goes on makes the same requests whether it has saved or paused (`first-save-through-duplicate-loses-its-name`, `half-closed-through-duplicate-takes-the-name`).
So does one that empties a file and closes it, whether or not a job has inherited it. One of each pair must get a copy. A log that is opened with `O_TRUNC` is written as a document is, and stays until it is finished.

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
- While a site has nodes of both releases, a save after a pause can end as a conflict copy: their two ways back do not know each other.
- A silence within a second of a first close counts as a crash, so that half is logged. It should keep the name at its site, and stay held.
- The simulator's own users make no unfinished rewrite, so no other site ever receives one there.
- No story forces an open between a refused close and its release.
- `make audit` has not run on this.
- `fs` is still one object. `crates/fs/layers` gives the order that its modules should have, and lists the uses that point upward; `scripts/lint-layers` lets that list only shrink.
  Most come from `open`, whose calls run hooks of locks, SQLite and Samba. Next: move `opening.rs`, `writing.rs`, `closing.rs` and `appends.rs` into a layer above those, and put the callbacks of `Shared` behind traits.
- Refused writes, mappings and databases are in no exhaustive test.
