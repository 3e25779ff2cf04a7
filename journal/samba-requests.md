# What a Samba client has asked for, and what Samba does on the way

Testers of 0.3.0 lost work through Samba with no fault and no error. The node moved writes on a guess, and took Samba's own steps for a client's changes.
Each hook was read against the source of 4.17.12 and 4.22. Only 4.17 was run.

## Where a write lands

Windows appends by writing at the size that it knows. So a log's next line and a worker's next block are the same request. `fs/src/samba/appends.rs` tells them apart by what lies at the offset.

| Option | Outcome |
|---|---|
| Move every write that follows on from one at the end, as 0.3.0 did | A worker's block leaves its hole, and is then covered |
| Move nothing, and keep each covered version as a copy | No wrong answer, but two loggers leave a copy for each line, and `append-at-two-sites` needs appends |
| Also move a first write at the size that the open told | Spares one copy. But that write may as well be meant for a record that was added since, and would then be misplaced in silence |
| Move a line only if its place has bytes. Keep a copy for any other write that covers what was added since the open | Taken |

- The question is asked twice: in the file's turn at the write, and at the save, since another node may have lengthened the file while a line was staged. The stage then fixes its appends at their old offset.
- Zeros count as a hole. The store knows holes only by the chunk, and a file that another worker has lengthened and saved has zeros in its last one. So a record of nothing but zeros can be covered, as on ext4.
- A write of the bytes that are there leaves no copy. Otherwise two uploads of one file would leave one for each block.
- Whether lines have moved used to be inferred from the file's size, which also refused a worker who went back within an unmoved part. It is now recorded.
- A handle that can read is left alone. Shared databases write over each other's new pages all the time.

`random-writers-lose-or-misplace-bytes` holds four writers against an array of bytes, or against the list of their lines. Before the fix it failed at its first seed. Since then 145 seeds of each kind have held.

## Samba's own steps

| Step | What the source says | Rule |
|---|---|---|
| Removing streams before a delete | `delete_all_streams` goes by path, and comes **before** the hook that reports a close. Its names have a handle of Samba's own in 4.17, and none in 4.22 | The module drops a stream's unlink unless it has a client's handle, or is part of an open |
| Dating a file at its close | It comes after that hook, also for a dropped handle | The module drops it |
| Deleting a dropped handle's file | It comes after that hook, by path | The node breaks off only when the descriptor goes |
| Renaming | `rename_internals_fsp` passes on the target's `stat`, but not whether it may replace | With no target seen, the rename replaces nothing |

The first plan was to have the node ignore removals while a handle closes. It would have done nothing, since the node hears of the close too late.

A failed `stat` leaves the result of an earlier one in place, and Samba looks at a rename's target twice. So the module clears it, or a lock file that had just gone would count as seen.

## A stream's handle

Another site's value replaces a stream in place, and Samba makes each write by reading the whole value and setting it again.

| Option | Outcome |
|---|---|
| Show each handle the value of its open | Every read of the attribute would have to name its handle, also Samba's own |
| Refuse the write | No mixture, but the program's work has nowhere to go until it opens the stream again |
| Apply the write, and keep the other value as a copy | Taken. It is what a file does when a staged write covers a later save |

What this node's other clients save is no surprise to a handle, as on one server. A value that lands between the node's look and its call is not seen. That is one round of the site's log.

Staged writes were first credited to the connection's newest handle on the stream, so an older one's flush saved nothing. Crediting all would have let an idle handle's close finish a half.
Samba keeps a handle on the file for each handle on a stream, and sets the attribute through that. So the module can say which it is.

## An overwrite's attributes

Samba keeps DOS attributes and the creation time in one extended attribute. What an overwriting client sets there is staged until its flush or close (`fs/src/samba/flags.rs`), so the old version comes back with its own.
`random-requests-take-effect-in-part` compares what another node shows with a plain model, after each overwrite, stream, delete and restore. 58 seeds have held.
Its first model had a client's leaving delete a stream that was marked for that. Samba does not, on any disk: `close_file_in_loop` parts the stream from its file first.

## A doubted length

A client that returns from a broken save and only sets a length may be finishing that save, so nothing finishes that change. But setting it aside took along whatever others had saved since.

| Option | Outcome |
|---|---|
| Keep the length from the file until the next write tells | The client's own query would then contradict its request |
| Cut the file back when another writes | That one may have seen the new length, and written by it |
| Let the length stay once another has written | Taken. The old version gains zeros, as on any server, and the client's close still fails |

## What is left

- To overwrite or delete a file takes the streams that it shows at that moment, read or not.
- A resumed overwrite lacks the DOS attributes that it had set before it was broken off.
- A dropped scratch file that another client still has open is set aside, and outlives that client's close.
