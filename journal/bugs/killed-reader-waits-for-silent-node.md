# A program that waited for bytes which only a silent node might have could not be killed
Status: fixed

**How it showed.** It had been suspected of `open`, and was then tried with a read: a block was damaged on two nodes, and the third was down. The reader was still there 30 s after it had been killed.
**Cause.** A signal ended a call only if the site had no majority (`fs/src/fuse/calls.rs`). This site had one, and the kernel waits for the answer even to a process that is dying.
**Fix.** A call that changes nothing, such as an `open` or a `read`, also ends if it has waited 3 s and its thread has a fatal signal pending. A signal that the program handles still does not end it.
**Test.** `tests/defects/nodes/killed-reader-waits-for-silent-node.sh` failed before, and passes. A wait in `open` takes the same path: `killed-reader-waits-behind-live-mapping.sh` has one.
**Cost.** None known.
**Review.** Run with a mapping, `O_DIRECT`, and three threads in `sendfile`. Each process ended.
A second review. Run with several programs on one file. One that comes [after a mapping](killed-reader-waits-behind-mapping.md) could not be killed.
