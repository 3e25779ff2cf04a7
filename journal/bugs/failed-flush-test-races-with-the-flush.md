# The test of commits after a failed flush raced with that flush for the last free blocks
Status: fixed

**How it showed.** `commits_go_on_while_there_is_no_room_to_recover_from_a_failed_flush` failed on a loaded machine: a commit got "No space left on device".

**Cause.** The test was wrong. It made two more commits of 1 MB after the one that starts the flush, and the flush takes every free block before it fails.
Its store had neither a runway nor ballast, so if the flush came first, the store refused the commit, as it must. A node has both (`content/src/reserve.rs`).

**Fix.** The test gives the journal a runway before it fills the disk. Its commits, the free space and its assertions are unchanged.

**Test.** Ten at a time on two cores: 12 of 30 runs failed before, and none of 30 after.

**Cost.** None known.
