# A refused save by Vim put back an older version than the one it was replacing
Status: fixed

**How it showed.** Once in seed 1 of `fleets::short_seeds_keep_every_promise`, as `FreshReads`. A drawing was saved. A tenth of a second later Vim renamed it to `plan.dwg~` and
made a new file, whose write a full disk refused. The name then showed the version from before *both* saves. The first save's bytes were only in `plan.dwg~`.

**Cause.** The first save was still a draft. The new file's hold named no whole version, so setting it aside fell back on what the log had.

**Fix.** A file that refills a name notes the unsealed save which has just been renamed from there, with its rights, as its last whole version (`tree/src/local/namespace.rs`).

**Test.** `stalls::a_rewrite_that_is_broken_off_leaves_the_save_before_it_although_that_is_still_a_draft`, in the simulator, passes. It was written with the fix.

**Cost.** None known. See also [the same after a delete](broken-recreation-undoes-earlier-save.md).

**Review.** An independent review tried to show that leftover on a one-node fleet at d4c99df: a save in place, by rename or by delete and create, at once a delete and a new file, and then a
full disk or a kill. The older version never came back, so it has no test. The kill found [crash-after-delete-and-create-leaves-no-file](crash-after-delete-and-create-leaves-no-file.md).
