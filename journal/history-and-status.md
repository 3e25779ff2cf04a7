# History and status, without a cost to each file

Metadata had about 20 bytes a file to spare, and nothing could be added to the path of a save or of a catch-up. The timings below are from
one run of a development build on a shared machine with a load of 220 to 290 on 32 cores. No benchmark was run with and without these indexes.

## Finding the past

The rules already keep each superseded version and each deleted object, with who and when. What was missing was a way from a name to a
deleted object. Reading the log would be a scan, and the log is truncated. So there is one index, from (directory, name) to the object: a key
with no value for each *deleted* thing, written without a read. A living file costs nothing.

A restore makes new objects instead of reviving the old ones. Reviving would keep a file's history through later renames, but it needs an
operation, and a rule for meeting a tombstone that is being forgotten. New objects need neither, and two sites' restores merge by the
rule for equal files. History therefore goes by path. Restoring 10,021 items took 4.8 s; the `rm -r` before it had taken 14 s.

Nothing records which deletes were one `rm -r`. Restoring all that a directory ever held would bring back years of lock files, so it goes
back from the directory's removal to the last pause of a minute. That errs towards restoring too much.

Versions do not keep their permissions, which would cost every save. Instead the past is for those who may change the file, not all who may read it.

## What is beneath a directory

Counts in each directory would make every save write to all its ancestors, and every move of a directory a transfer between two chains of them.
Walking the subtree takes time by its size, and misses new files, which have no name until they land. So status reads the site's lists of what is
unfinished and climbs from each. That is independent of the tree, and linear in the backlog: it read 73,000 objects in its limit of one second, and
past that it says "at least". My first version took 0.5 s with *no* backlog, just after 100,000 files had committed, because it stepped over the
store's deleted rows. It now skips a list that the totals say is empty.

## Backlogs

Bytes by author are a counter that each command writes once, since scripts poll `status` throughout a catch-up. The estimate comes from how fast the
backlog shrinks, counting the parts of files that have arrived. The link's rate would mislead wherever deltas or compression do.

The primary cannot work out what a vessel lacks, so the vessel says: one short message every five seconds, and only above a megabyte. An idle link carries none.

## Waiting for other people's drafts

A delete is a draft for two seconds, so `restore` and `history` wait until it is in the log. They used to wait for every draft of the site. Under the promise checker's load
there always was one, and renames can prolong it: `restore` took 2.7 s at the median and up to 14. They now wait only for the file itself and for what has just left its directory,
which made that 0.14 s. Restoring a directory still waits for all, and so does a path on which a directory has just been removed: a review found that `rm -r a; hawser restore a/f`
would otherwise look in an earlier `a`.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### Day to day

| Command | Tells |
|---|---|
| `hawser status` | The site: what is tentative, incoming and outgoing, its nodes, and how it stands with each other site. Exits with 0 only if the mount is usable. |
| `hawser status PATH` | Whether one file is `tentative` or `committed` (`unknown` while the site [rejoins](../docs/fleet.md#rejoining)), has a newer version on its way, or is in conflict. A new file that has yet to arrive is `incoming`, with `"shown": false`. A directory's verdict covers all that you may list beneath it (in JSON `all_committed`, which is `null` if that cannot be told; `state` is the directory's own). The verdict, also of a file, is `tentative` while new rights or attributes are; `state` is then the version's alone. It also says under which names work is unfinished. |
| `hawser conflicts [PATH]` | What was not applied as asked, and how `hawser resolve` can [settle it](../docs/conflicts.md#settling-a-conflict) |
| `hawser unread [PATH] [--all]` | Versions that were [replaced or deleted unread](../docs/conflicts.md#unread-work), here or at any site |
| `hawser resolve PATH --unread --dismiss` | Closes a folder's records of those, so that they can free their room |
| `hawser history PATH` | A file's versions or a directory's deleted names, which `hawser restore` [brings back](../docs/history.md) |
| `hawser wait` | Returns once all that every site had saved is committed and readable here |

No symbolic link in the tree is followed, and a path through one is refused unless it is a deleted directory's: give what `realpath` prints.
All but `wait` take `--json`. `wait` asks each site what it has saved, through other sites if need be, so it waits for
one that is at sea. Narrow it with `--site NAME`, settle for `--readable`, or give `--timeout SECONDS`. It also waits
for a file that has been saved but is still open for writing, since other sites do not get that until it is closed, and for
a [lock](../docs/semantics.md#locks-and-other-sites) here that keeps another site's change from being shown. If it times out, it names the lock's holder.
Unless it is `--readable`, it also waits until the primary has whatever a named site holds of other sites' saves.
If none of the sites that it asks has a [missing version](../docs/runbooks/damage.md#missing-versions), it waits for the rest, names the file and exits with 1. `--allow-missing` makes that a warning.

In JSON, a file's status says whether it has writes that are on no disk yet (`unsaved`), whether its program has yet to close it (`unfinished`), and who has
`locks` on it. The site's has `unsaved_files`, and the `locks` for which changes are waiting. Those changes count as incoming.
`held_changes` counts the changes that [wait for bytes](../docs/conflicts.md#while-a-version-is-on-its-way), and `waits_for`, also of a path, names up to three of the files that they wait for.

Before a vessel sails, run `hawser wait --site bergen` aboard. That also waits for the repair of files that the node knows to be damaged, if Bergen has sound copies.

### Following a catch-up

`hawser status --watch` looks every second, and with `--json` prints a line each time. For each other site it gives:

| In JSON | Means |
|---|---|
| `last_contact` | When it last answered, by this node's clock. Each node notes it every two seconds, learns from its neighbours what it missed, and keeps it through a restart to within about ten seconds. |
| `out_of_touch` | What it has saved since then is not known. The figures to receive are then lower bounds, and those to send upper bounds. |
| `entries_to_send`, `entries_to_receive` | The log that has yet to cross. Once a link falls silent, all counts that the other end had not confirmed, which it does every ten seconds. Two sites that both reach the primary trade none, and have `null` to send. |
| `bytes_to_receive` | What was saved there and has yet to arrive, by any way |
| `bytes_to_send` | What it waits for. Only the primary and a site linked to it know that of each other, so ask the primary for the whole fleet. |
| `catch_up_seconds` | By how fast those have shrunk in the last minute, or `null` if one is not shrinking, or it is out of touch. Files that a `--wait` rule holds back do not count |
| `obstacle` | Why nothing moves: no link, a full disk there, a primary that has just restarted, a fork, or 15 seconds without progress |

The site as a whole has `remaining_bytes`, `catch_up_seconds` and `obstacles`. Bytes are files' sizes: deltas and compression send fewer.
A site that is out of touch with the primary cannot tell how long it needs. If the mount is not `usable`, the whole report is old, and `as_of` says from when.
If no gateway answers, `links_unknown` is true, and `connected` is false for want of knowing.

A directory's figures come from the site's backlog, whatever the size of the tree. If that takes over a second to read, they
are lower bounds, and `complete` is false.
