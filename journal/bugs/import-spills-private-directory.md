# The private top of an import became root's and 0755
Status: fixed

**How it showed.** After `hawser import /old/kari --to home/kari` every user read Kari's files.
**Cause.** The source's top was dropped, and missing directories were made 0755.
**Fix.** A destination that has to be made takes the top's attributes. See [Importing from a directory that others can change](../import-walk.md).
**Test.** `tests/defects/fleet/import-spills-private-directory.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `import::private_files_go_only_into_a_directory_that_is_as_private`.
**Cost.** None known.

**Review.** An independent review imported into a new directory three levels down, and an archive that describes its top last. Both stayed private.
