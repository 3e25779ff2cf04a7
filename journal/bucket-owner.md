# Who may delete from a bucket

**Problem.** A backup that was tried on a spare machine had the live node's prefix. It took in the live node's later packs, found that its
own tree named nothing in them, and deleted them (`pilot/tried-backup-deletes-live-packs`). A restored node must take in those same packs,
since compaction moves old files there. From its own disk, a node cannot tell a restore from a trial.

**Options.** Only the last was built; the others failed on paper.

| Option | Why not |
|---|---|
| A lease in the bucket | It needs a clock, and a copy would win it while the live node is being restarted. |
| A token that the owner changes at each start | A copy that starts first changes it, and the live node is the one that is fenced. |
| Every copy adds packs, and none deletes | A trial takes the live node's next numbers. Worse, the owner would reclaim the packs of a copy that has become the real node. |
| A prefix for each copy | Stubs, the index and the taking in of packs all go by one number for each pack. |
| The bucket names its owner's machine, path and inode | Chosen. A guess can only take the right to delete away. A command gives it. |

A copy at the owner's own machine and path has replaced it, so it may add packs, and a restore in place needs no command until room is wanted back.
The first guess was that this covered every existing test. One opened its backup at another path and expected it to write; it now restores in place.

A disk claims only a prefix that has no packs: see [the rehearsed upgrade](bugs/rehearsed-upgrade-takes-live-nodes-bucket.md).

**What is left.** An image of the whole machine with no pack behind is the owner too, until either writes a pack that the other sees. And the owner's
compaction can take a pack from under a running copy, which then needs a restart.

**Two smaller faults** made a restored node misread its bucket. A listing ended at an empty page; it now follows continuation tokens, and
uses an XML parser, since a token may hold escapes. And the first request, which is that listing, was signed by the node's own clock and
never sent again; a refusal whose date shows the clock to be out is now signed anew.

## An independent test

| Tried, with a mock bucket | Outcome |
|---|---|
| A copy elsewhere saves and deletes, with a retention of 5 s, beside the live node | Held. It wrote nothing to the bucket. |
| The live node compacts meanwhile | **Wrong answer.** The copy gave `EIO` and called the file damaged, so a sound backup seemed bad, and nothing kept it from taking the bucket in that state. A copy that only reads now lists again when a pack is missing, and before it takes over. If there are new packs it asks for a restart. |
| The copy is restarted, with a pack of its own under a number that the live node has used | Held. Its old and new files all read. |
| A copy with the same machine id and path, as in a container, saves and deletes | Held. It deleted nothing, but took the live node's next number. That pack stayed on the live node's disk, with a warning in the log and no alarm, until a restart. |
