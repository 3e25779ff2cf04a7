# `restore` put private files into another user's directory of the same name
Status: fixed

**How it showed.** Alice's 0700 directory was deleted, and Bob made one of that name. Root restored hers, and Bob read her files.

**Cause.** All directories that had ever had one path counted as one, and any that was shown stood in for them.

**Fix.** A restore follows the deleted thing's own parents, by object. Each is found again only in a directory with the same owner, mode and
lists, or with those that the caller's own restore would give it. Otherwise it comes back beside that name, and the report says so.

**Test.** `tests/defects/access/restore-into-another-users-place.sh` failed before and passes now.
`people::nothing_is_restored_into_a_directory_that_only_has_the_same_name` tries a directory, one inside it, a file, `--since` and
`--version`.

**Cost.** A directory that was made again by hand with other rights is no longer refilled. The report has a new field, `renamed`.
**Review.** An independent review found two relatives. A file is left out in silence if another user's under its name once had the same bytes; `has_held` now compares owners too. And see
[opening-a-folder-opens-its-past](opening-a-folder-opens-its-past.md).
