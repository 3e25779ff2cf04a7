# A vessel's return to a removed directory stalled the office's saves
Status: fixed

**How it showed.** The office had removed a directory of 18,000 files, and a vessel came back with 6,000 more in it. A save at the office waited for some 20 s.

**Cause.** For each new file the tree asked whether the directory held anything, by a scan that stepped over the tombstone of every deleted name.

**Fix.** It came with 11c8d10. The scan begins at the name that has just changed (`tree/src/index.rs`).

**Test.** `tests/defects/fleet/return-to-removed-directory-stalls-saves.sh` was written to fail at 0e48e28. In two runs since, the slowest saves took 22 and 23 ms.

**Cost.** None known.
