# A directory that an import left out was made 0755 for its files
Status: fixed

**How it showed.** With `tar --listed-incremental`, every directory was reported as left out, and made as root's and 0755.

**Cause.** What was left out was forgotten, and a missing directory was made open to all.

**Fix.** All beneath a directory that was left out is left out too, and a missing one is made closed: see
[import-lets-user-take-over-directory](import-lets-user-take-over-directory.md). The directories of an incremental backup are now imported
as such.

**Test.** `tests/defects/fleet/import-opens-directory-it-leaves-out.sh` failed before and passes now.
`import::generated_and_damaged_archives_arrive_as_gnu_tar_unpacks_them_or_with_an_error` compares with GNU tar; its script fails on the old
program.

**Cost.** As there.
**Review.** An independent review tried directories described late or never, `..`, and paths through a symbolic link, which held. A directory that was
there with another *default* access list was taken for the same, with no error.
