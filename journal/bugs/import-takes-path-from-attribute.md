# A crafted attribute in a tar stream gave its maker another user's directory
Status: fixed

**How it showed.** A user gave his own directory an attribute with a line like a `path` record. After the import, a colleague's 0700
directory was his.

**Cause.** The `tar` library cuts an extended header at each newline, also inside a value. We parsed such headers ourselves, but fell back
on the library's path when there was no `path` record.

**Fix.** Paths and link targets come from our records, GNU's long names and the plain header, and never from the library. It still frames
the stream; the import stops if it disagrees about a size. So it does at a header that describes the next entry in a dialect that we cannot
read, and at a global header that sets names or owners. The newest `tar`, 0.4.47, has the same fault. `tar-core` 0.1.0 counts lengths
rightly, but one attribute whose name is not UTF-8 fails the whole archive there, and it skips a zeroed header in silence. So neither was a
cure.

**Test.** `tests/defects/fleet/import-takes-path-from-attribute.sh` failed before and passes now.
`import::generated_and_damaged_archives_arrive_as_gnu_tar_unpacks_them_or_with_an_error` compares with GNU tar; its script fails on the old
program.

**Cost.** Archives with such headers are refused, where they used to be misread.
**Review.** An independent review forged owners and groups for set-id files through the values and the names of attributes. All were imported as the
archive meant them.
