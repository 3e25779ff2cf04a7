# The rescue at a retired site left out renames, empty files and directories
Status: fixed

**How it showed.** The documents admitted it at 0e48e28. Nobody had a script.
**Cause.** The recipe took only files with unsent bytes.
**Fix.** `hawser site rescue`, which came with 11c8d10. It still leaves deletions out, and says so in [the document](../../docs/fleet.md#retiring-a-site).
**Test.** `tests/defects/admitted/rescue-leaves-out-names.sh`. It was written afterwards, and has never been seen to fail.
**Cost.** None known.
**Review.** Reading it found [one-damaged-file-stops-rescue](one-damaged-file-stops-rescue.md), which was then run. By reading, a rename or `chmod` of a directory with
nothing unsent in it is left out too; the document now says so.
