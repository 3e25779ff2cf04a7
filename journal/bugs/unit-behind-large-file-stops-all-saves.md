# A unit behind a large file stopped all saves

Status: fixed

**Found by** a tester: `tools/bench/stalls/unit-behind-large-file-stops-all-saves.sh`. 100,000 small files were held behind a video. When that came, every save aboard stood still for 3 s.

**Cause.** A command looked at 256 held entries, and an import's entry has about 170 files.

**Fix.** The budget is 512 steps, and a search's steps count too (`Tree::admit`).

**Test.** `a_unit_behind_one_late_file_is_admitted_in_slices` in `tools/sim/tests/all/budgets.rs`.

**Cost.** Ticks admit about 10,000 files a second, so a large unit takes longer to show.
