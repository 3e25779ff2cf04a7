# After two locks had overlapped once, no unlock sent the file to other sites
Status: fixed

**Found by** an independent test of the mount.

**How it showed.** Two programs changed their own records under locks. Other sites kept the old version, and a restart put all the saves in a conflict copy.

**Cause.** An unlock finished the file only if its handle was the only holder, and with two holders neither could leave.

**Fix.** Each handle's unlock is noted. Whenever a lock goes, those whose processes have none left stop holding the file (`fs/src/open/finishing.rs`).

**Test.** The script of this name, and `crates/fs/tests/fs/finishing.rs`.

**Cost.** None.
