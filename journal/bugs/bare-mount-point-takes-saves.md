# Files that are saved at the bare mount point are in no tree
Status: fixed

**Found by** a review of what the manual admits.
**How it showed.** A node that was started by hand, as in the README, had ended. A job saved to its usual path with success, and the next mount hid the file.
**Cause.** Only the packaged service made the mount point immutable.
**Fix.** The node does, once it has mounted (`fs/src/fuse/covered.rs`). A directory that has files stays open, and raises `files-under-mount` as before.
A mode would not stop root, and an empty mount beneath the tree would not outlast a boot.
**Cost.** To remove a mount point takes `chattr -i`.
**Left.** A node without `CAP_LINUX_IMMUTABLE`, or on a file system without that flag, can only warn.
**Test.** The script of this name.
