# A hard link in a tar stream got the bytes of somebody else's file
Status: fixed

**How it showed.** Ola linked to an empty file with the name and time of Kari's private one in the tree. The link arrived as his, with her
bytes.

**Cause.** The bytes came from whatever the tree had under the original's name, and the owner from the archive.

**Fix.** The import remembers a fingerprint of the content and rights of each file in the archive. A link is a copy of the tree's file,
rights included, and only if that has the fingerprint. Otherwise it is reported.

**Test.** `tests/defects/fleet/import-opens-hard-linked-file.sh` failed before and passes now.
`import::generated_and_damaged_archives_arrive_as_gnu_tar_unpacks_them_or_with_an_error` compares with GNU tar; its script fails on the old
program.

**Cost.** An estimated 20 bytes of memory for each file, while a tar stream is imported.
**Review.** An independent review tried a link to a private file outside the archive, which was refused.
