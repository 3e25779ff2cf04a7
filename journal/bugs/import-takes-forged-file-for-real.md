# A crafted attribute in a tar stream put a user's bytes in place of root's script
Status: fixed

**How it showed.** The import succeeded, and `tools/run.sh` held the user's text.

**Cause.** The forged path of [import-takes-path-from-attribute](import-takes-path-from-attribute.md). The real file was then skipped, for
having the same size and time.

**Fix.** As there. Also, a file is skipped only if the tree's has the same owner, mode and lists, and never if the archive has had its path
before.

**Test.** `tests/defects/fleet/import-takes-forged-file-for-real.sh` failed before and passes now. Variants are in
`import::an_import_changes_nobodys_rights_and_opens_nothing`.

**Cost.** A second import reports files whose rights have changed on either side.
**Review.** An independent review forged owners and groups for set-id files through the values and the names of attributes. All were imported as the
archive meant them.
