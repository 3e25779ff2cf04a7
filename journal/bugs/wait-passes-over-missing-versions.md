# `wait` succeeded although a version was missing

It printed a count and exited with 0, so a script went on with an older version of the file, against P17.
Now it names up to 20 such files and exits with 1. `--allow-missing` gives the old status.

**This is unfinished, and has not been compiled or run.** What is left:

- `Lab::settle_among` and `Lab::wait` run plain `wait`, so they fail while a version is missing. Settling should allow that, also at a node of 0ec16ca0, which lacks the flag.
- Tests that demand success meanwhile must demand the new outcome, as `missing-save-comes-back-from-old-disk` does. Likely ones are `damaged-save-at-primary-heals`, `damaged-unsent-save-blocks-fleet`,
  `missing-fork-leaves-no-version`, `backup-fails-for-ever-after-lost-save`, `damage-beyond-a-thousand-files-blocks-waits`, the e2e tests in `succession.rs`, `tests/audit/finales.py` and `tools/check`.
- A record in a directory that the caller cannot list is not counted, though the caller may be able to open the file by name.
- A record counts even if `--site` does not name the site that made the save.
