# One rename stopped all saves

Status: fixed

**Found by** a tester: `tools/bench/stalls/one-rename-stops-all-saves.sh`. After `rm -r project`, the `mv project.new project` stopped the site for 6.5 s with 100,000 files.

**Cause.** The rename opened the lasting record of each replaced file in its own command.

**Fix.** At level 6 it deals with 512 routes, and stores a cursor, with which ticks go on (`tree/src/local/supplanted.rs`). The cursor has the folder, so it does not matter if that moves on meanwhile. `hawser wait` waits for it.

**Test.** `a_folder_that_replaces_a_large_one_opens_its_records_in_slices_wherever_it_goes_next` in `tools/sim/tests/all/budgets.rs`.

**Cost.** The records of 100,000 files take 10 s or more to appear. If the new file is deleted before its turn, the old one keeps only its passing record.
