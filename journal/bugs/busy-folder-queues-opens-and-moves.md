# A busy folder holds up the moves of users who never touch it
Status: open

**How it showed.** One user's 200 jobs made files in one folder, and another user moved a file into it now and then. A third, on the same node, moved a file between two folders of their own, and waited 0.3 s or more each time, instead of 10 ms. A tester found it at 0ec16ca0. Nothing is lost, and no answer is wrong.
**Cause.** By reading: Linux holds a folder's lock while `create_file` waits for the site log, so a folder takes one create a round on each node. A move between folders holds the mount's one rename lock while it waits for that folder.
**Remedy, not tried.** Answer a create without a full round, under a delegation of the folder.
**Test.** `tools/bench/stalls/busy-folder-queues-opens-and-moves.sh`. It judges speed, so it needs a quiet machine and is not in `make test`.
