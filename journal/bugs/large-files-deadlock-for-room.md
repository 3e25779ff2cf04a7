# Two large files each took half of the room, and all incoming work stopped
Status: fixed

**How it showed.** A vessel had room for one new version at a time. It fetched half of each, and then nothing, not even small files.

**Cause.** A transfer pinned its parts whether or not it could finish.

**Fix.** When the disk has stopped all transfers for a few seconds, those that take room are set aside one at a time, and their parts are reclaimed
(`wan/src/fetch/puller/cramp.rs`). First go those whose source has left, then the superseded, then the one with most to come. Each is tried again,
alone, once there is more room than it had.

**Test.** `tests/defects/bytes/large-files-deadlock-for-room.sh` failed before, and passes now.

**Cost.** On a disk that is full, the parts of a file that was set aside cross the link again.
**Review.** Run with a restart of the vessel and a cut while the two were on their way. Both arrived. The code was not read.
