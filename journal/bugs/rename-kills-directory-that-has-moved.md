# A directory that another node had moved was listed as empty on one node
Status: fixed

**How it showed.** `reference::random_calls_on_all_nodes_at_once_fail_only_as_they_could_on_a_local_disk` failed once on a busy machine: after the fleet had settled, one site listed nothing in a directory that had files at the other.
Nothing was lost, but a backup of that mount would have left them out. The script gives that symptom by one race, at db4aeda too. Others were left, and their fix has replaced this one: [racing-moves-confuse-the-kernel](racing-moves-confuse-the-kernel.md).
**Cause.** The kernel marks the directory that it takes a `rename` or `rmdir` to have removed as dead, and lists it as empty. The node gives such a directory a new id, but went by the last answer for the name.
Another thread's lookup can change that answer between the kernel's own lookup and its call (`fs/src/fuse/node_ids.rs`).
**Fix.** The node also keeps the earlier answers for a name, until they are found elsewhere or forgotten. After a rename or a removal at that name, they all get new ids.
**Test.** `tests/defects/nodes/rename-kills-directory-that-has-moved.sh` failed 3 of 3 times before, and passed 10 of 10 after. It is a race, which it tries for 20 s.
**Cost.** By reading: if a directory is moved elsewhere and its old name is at once used for a rename here, `..` may not follow it for a program that stands in it.
**Review.** Read, and run with `rmdir` (59 tries) and an exchange (64), which held. A move into another parent still showed the bug: [rename-kills-directory-moved-elsewhere](rename-kills-directory-moved-elsewhere.md).
