# A hard link in a tar stream lost its access list
Status: fixed

**How it showed.** The second name had no list, so the mask became the group's rights.

**Cause.** tar writes attributes only with the first name, and we took them from the link's own header.

**Fix.** A link takes the original's attributes: see [import-opens-hard-linked-file](import-opens-hard-linked-file.md).

**Test.** `tests/defects/fleet/import-drops-access-list-of-hard-link.sh` failed before and passes now.
`import::generated_and_damaged_archives_arrive_as_gnu_tar_unpacks_them_or_with_an_error` compares with GNU tar; its script fails on the old
program.

**Cost.** As there.

**Review.** An independent review tried three names from an archive and from a directory, which stayed private, and an archive whose first name had been
deleted and one with lists as text, which gave errors.
