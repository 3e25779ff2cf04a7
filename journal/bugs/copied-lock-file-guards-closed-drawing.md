# A copied lock file guarded a drawing that nobody had open
Status: fixed

**How it showed.** An old project with a left-over `hull.dwl` was copied into a guarded folder. Other sites were refused the drawing until the node restarted.
**Cause.** Any lock file that was made through the mount counted for as long as it was there.
**Fix.** It stops counting once it is dated over five minutes before it was made, or once its maker has made other files too and has ended (`fs/src/in_use/marks.rs`).
The date alone misses `cp -r`. The maker's end alone misses a file manager or a Windows client, which stay, and would drop the lock file that a script writes for its editor.
**Limit.** A program that gives the copy today's date and goes on running makes the same calls as an editor that saves under a new name. Its notice lasts until it ends, and behind NFS until an administrator ends it.
A `cp` of the lock file alone, as in a loop over a folder, makes the calls of a script that marks a drawing for its editor, and counts until the file is removed.
**Test.** `tests/defects/public/copied-lock-file-guards-closed-drawing.sh` and `plainly-copied-lock-file-guards-closed-drawing.sh`.
