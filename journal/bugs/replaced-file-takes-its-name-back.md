# A replaced log took its name back from the new one
Status: fixed

**Found by** an independent test of the fixes to saves.

**How it showed.** Another node replaced a log while a logger had a line staged. The logger's first save brought the old log back as a conflict copy, and its second gave it the name.

**Cause.** The handle had been opened by the real name, so its saves asked for that name as if a conflict had taken it.

**Fix.** An open file that comes back as a copy notes that it has no name to take back (`fs/src/open/save.rs`).

**Test.** The script of this name, and `crates/fs/tests/fs/finishing.rs`.

**Cost.** None.
