# Rotating a log on one node dropped the lines that were staged on another
Status: fixed

**Found by** an independent test of the mount.

**How it showed.** A job ran `mv` and `gzip` on a log five seconds after a logger on another node had written. The logger's `fsync` and `close` succeeded, and its lines were in no file.

**Cause.** Every save to an unlinked file was dropped, also of writes that the remover could not have read.

**Fix.** A stage notes whether it took bytes while the file had a name. Unless this node removed the file, their save makes it anew where it last was, as a conflict copy if the name is taken (`fs/src/names/staged.rs`).
Failing the `close` was rejected, since most loggers never look. Databases' and lock files stay removed.

**Test.** The script of this name, and `crates/fs/tests/fs/finishing.rs`.

**Cost.** A file that one node is writing comes back when another removes it. So does one that is mapped and stored into afterwards, since a store has no known time.
