# One rename stops all saves

Status: tried and failed

**Found by** a tester: `tools/bench/stalls/one-rename-stops-all-saves.sh`. After `rm -r project`, the `mv project.new project` stopped the site for 6.5 s with 100,000 files.

**Cause.** The rename opened the lasting record of each replaced file in its own command.

**Tried.** It dealt with 512 routes, and stored a cursor with which ticks went on. The longest save beside a rename over 30,000 files was then 187 ms.
But a tester showed that [files which move before their turn get no record](tidied-folder-leaves-no-records.md), so that is undone. It is kept as `journal/unfinished/paged-records.patch`.
