# An interrupted mirror deletes from a moved folder
Status: fixed

**Found by** a tester, who read the fix to [mirror-edits-open-file-whose-source-was-closed](mirror-edits-open-file-whose-source-was-closed.md). That fix brought it in.
**How it showed.** A folder was moved in Hawser, and the source moved a file out of it. A pass added the copy and was stopped. The next pass deleted the file from the moved folder.
**Cause.** `Pass::left_behind` (`import/src/mirror`) ends with its pass, while the copy is remembered at once. The next pass knows the copy by its name, and takes the old name for a plain delete.
**Fix.** [The change that caused it](mirror-edits-open-file-whose-source-was-closed.md) is undone.
**Test.** `tests/defects/mended/interrupted-mirror-deletes-from-moved-folder.sh`.
