# An open file passed a quota by being moved
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** 9 MB went into folders of 1 MB, by writes after a rename and by moving the directory of an open file.

**Cause.** A file's accounts were remembered from its first write, and a directory was weighed without unsaved writes.

**Fix.** The accounts are looked up at each write, and a move weighs what has been admitted beneath it.

**Test.** `tests/defects/commands/open-file-grows-past-quota-after-move.sh`.

**Cost.** Where there are quotas, each write that lengthens a file looks up the directories above it.
