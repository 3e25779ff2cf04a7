# A restore changes a file that is synced and still open
Status: fixed

`restore --at` should leave out a file that is open for writing. It asked the nodes only for files with unsaved writes, so one that had just been synced was reverted.
The program's next write then landed on the old bytes. Every save stayed in the history.

Also taking in the files that drafts hold (`View::is_being_written`) did not help: after `fsync` the script's file is not among them.
Now it asks each node for the files that have a writable handle. `restore --version` still goes by unsaved writes and drafts alone.
