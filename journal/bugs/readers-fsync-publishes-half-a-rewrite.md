# A reader's sync sent half a rewrite to other sites
Status: fixed

**Found by** an independent check of the promises.

**How it showed.** A user who could only read a drawing ran `sync` on it during its rewrite. The half showed at the other site, and kept the name after a crash.

**Cause.** An `fsync` through any handle called the file whole.

**Fix.** It speaks for its own handle, and makes the others' writes only durable (`fs/src/open/finishing.rs`). Going by the handle alone was rejected: a program may sync through another open, a database server
in another process, and programs that share a file of records might never all be between two changes. Their confirmed saves would have lost the name in a crash.

**Test.** The script of this name, `sync-through-another-open`, and `crates/fs/tests/fs/finishing.rs`.

**Cost.** A bystander's `fsync` waits up to 0.5 s if a writer has just closed a descriptor and keeps another.
