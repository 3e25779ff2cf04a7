# A file that is saved under the name of a conflict copy which has just been renamed takes the original's name
Status: open

**How it showed.** In the review of [resolve-deletes-copy-that-lost-its-name](resolve-deletes-copy-that-lost-its-name.md). A copy was renamed to `aside`, and a new file was at once saved under the name that it had had.
That file then had the original's name, and the original was a conflict copy. No bytes were lost. With some seconds between the two steps it does not happen.
**Cause.** Not traced. A guess: the two steps count as one save of the copy, which then outranks the original.
**Fix.** None has been tried.
**Test.** `tests/defects/saves/saved-copy-takes-originals-name.sh`, which is expected to fail.
**Cost.** None.
