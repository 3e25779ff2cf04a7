# What new testers found

At 56a9070 the audit mostly held, and 22 bugs were open. Four testers who had not written the code then had about an hour each, on real fleets. They were to read the code behind the promises and try the likeliest ways to break them.

| Part | Finds |
|---|---|
| The core | 6 |
| The mount, Samba and the users' commands | 19 |
| The operator's tools | 14 |
| The record of requests, against every promise | 2 |

Further testers had up to half an hour each to break the fixes. They found as many again, and a good part of those were caused by a fix. Each bug's file in [bugs](bugs) says who found it.
The finds had not begun to run out, so the open bugs are a lower bound.

Reading the code and then trying one story found far more than random load did. Three areas took a new special case at each try, and may need a simpler rule: telling a stale editor from its calls,
telling which handle Samba is closing, and telling whether a database's log belongs to it.

## Leads that nobody has followed

- A full disk alone makes the content index fail and reopen again and again.
- If `rows/N/keyspaces/*/current` is missing, the refused start seems to delete tables. For damaged metadata, the error advises `reset --log`, which by reading cannot help.
- A `reset` that is killed leaves its state in two directories. Resetting one node of two once left it waiting for over 50 s.
- Delivery skips other authors' bytes. Two copies of one node share a prefix in the bucket. A rescue leaves out devices and sockets without a word.
- A stale editor that saves only through a mapping once left no copy.
- An append from another node once let half a rewrite keep the name after a crash.
- Deleting a live database's log, and then the database, once left no table after a restore. `restore --version` of a deleted database does not look for a log beside it.
- A new primary forgets that a peer was ahead if its leader changes. Two copies of a site from a snapshot with memory would not be noticed.
- An unlock through a merged file's new number leaves the same process's lock through the old one.
- In 22 of 150 random stories of swaps and renumbering there was a needless copy, before these fixes too. They were not reduced.
- The console cannot restore a name that is not UTF-8. `F_OFD_GETLK` with `F_UNLCK` gives `EINVAL`. Samba cannot overwrite under another spelling in a directory of mode 0733.
- Not tried at all: `--windows-acls`, Samba on a full disk, the unit under systemd, and power loss under real programs.
