# Reports say what they do not know

## The problem

A pilot and a load test found nine wrong answers in `status`, `history` and the console. Four have scripts: `pilot/chmod-takes-over-authorship`,
`pilot/folder-with-unsent-work-says-committed`, `pilot/late-move-takes-anothers-file` and `load/node-behind-claims-no-majority`. Most had one shape:
a value that was at hand stood in for one that was not. Zero stood for unknown, sent for received, the last caller for the author, a timeout for a lost majority.

The options below were weighed by reading the code. Only the chosen ones were built.

## Sent is not received

The count of entries to send came from the feed, which advances when a batch is handed to the link. Saves made between a cut and its discovery counted as delivered.

- *Count from the peer's last status.* A follower sends one at most every ten minutes, so the count would be far too high.
- *A new acknowledgement message.* It is smaller, but a site of the previous release drops a link that carries one.
- **A follower repeats its status every ten seconds while its log grows.** At some 150 bytes that is at most 1.3 MB a day, by arithmetic, and nothing when idle.
  While the link answers promptly the feed is believed, so that `status` is level right after `wait`. Otherwise only confirmations count, and the figure is an upper bound.

What an absent site has saved cannot be known. The JSON numbers stay numbers, for the programs that read them, and `out_of_touch` says what they are worth.

## Behind is not cut off

A report that timed out blamed the majority. A threshold in entries cannot tell a laggard, since a busy site applies thousands a second and one merge can take longer than that.
So each node notes twice a second how far the foremost is, and a node is behind if it lacks what that had three seconds ago. Only reports use this. The site log's own
roles also steer where bytes are fetched from and who may lead, so they were left alone. The same notes date an old report.

## Who saved it

An entry has one user, and a draft took that of its last call. Sealing before every other user's call would be exact, but cuts a save by replacement in two, and cannot
seal what is still open. So a draft that only lingers is sealed first, as a tick would within 250 ms, and any other goes to whoever saved its bytes.
The other user's change is then in the saver's entry.

Settling a conflict must make a new version, because a delete gives way only to a save. Writing the first author into the log would give a version's rights to somebody who
never made that entry. The history instead credits the earliest listed version with the same bytes and modification time. That also mends what is logged already.
Once that version has been forgotten, only the keeper is left to name.

## A late move in a sticky directory

- *Guard the save with a barrier of its owner.* That needs no new operation, but guards do not stop a rename within the directory.
- *Make every replacement by another owner a new file.* In a shared folder that is each ordinary save by a colleague, and edits would stop following renames.
- **Do that only in sticky directories.** Elsewhere whoever could move the old file could move the new one. A conflict copy that takes its original's name is still a save,
  since the settling of conflicts relies on that.

## A directory

Its `state` equals `user.hawser.state`, which must be cheap, and is the same for every caller. So the verdict on its contents is a new field, `all_committed`, and the first line.

## The console

A restore ran in the request's future, which a reload dropped. It is now the node's task. A request's timeout would have hidden slow pages for good, so a separate timer empties
the page while the request goes on. Ignoring a second click by its count misses slow double clicks and lists that move by themselves, so buttons also rest for a second after they move.

## Relatives, found by going through every field

Without a gateway all links were "not connected", also in the metrics. A backlog under a megabyte was nothing, however slow the link. A history that was cut short
called itself complete. A directory that the caller could not list was "committed". The plots took samples from a node without a majority. `status --watch` showed a paused
node's last page for a minute.

The tests are in `tools/e2e/tests/fleet/answers.rs` and `console.rs`.

## An independent test

Two answers about who did something were wrong, and both cost history on a full disk: see [the guarantee](history-guarantee.md#an-independent-test).
So a removal is no longer left in another user's entry.

These held, on three sites, with a vessel of three nodes cut off. A folder was `tentative` after a delete, a move into it, a `chmod`, an extended attribute, an emptying,
a removed subfolder, and unsaved writes on another node. The primary, a third site and a follower aboard all called the other side's saves unknown. After the primary's
restart its count to send was unknown and not zero, and a new leader aboard kept the right count. A node without a majority dated its report.

A folder that a file has only been moved out of is `committed`, which is true of all that it holds. The console was read, and not run.
