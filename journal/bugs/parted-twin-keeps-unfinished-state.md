# A merged file that parts while it is being written leaves an unfinished state in the other file
Status: fixed

**How it showed.** In kept histories of the simulator with a few steps changed at random, and in no new seed. `NoHalfWritten` is broken. After an `fsync` the other file also stays held.
**Cause.** A save to merged files goes to each, under one hold. A directory's move parts them without touching either, and later saves reach only the one that has the handle's number.
**Fix.** The other file stays beside the one that is being written until their draft is sealed, so every save reaches both (`tree/src/local/twins.rs`). The draft masks that part of the directory's move, as it does any change to its files.
**Test.** `tests/defects/simulated/parted-twin-keeps-unfinished-state.sh` failed before, and passes.
**Cost.** At the writer's site the other file is missing from its own directory until the writer lets go. If the writer's directory has become more private than that, the save's guard keeps the other file there for good, with a record, as it does a file that another site has moved out.
While any directories are merged, a command that changes a directory reads all drafts.
**Review.** By a tester, of the fix as it then was: On real fleets, ran 56 mixes of directory move, chmod, edit, delete and fsync, each also with a crash, and 32 with two users. No half-written file reached another site, and all converged, whereas the older build left one in each of the 32. In 770/700 directories the other site's file leaves its directory for good, with a false record (parted-twin-leaves-its-directory-for-good).
