# The simulator's checks object to four histories that seem sound
Status: tried and failed

**How it showed.** In kept histories of the simulator with a few steps changed at random, and in no new seed.
**Cause.** By reading, the checks'. In the first, another site's finished file has taken the time of a held one that it had merged with, and passes for that. In the second, the check does not know a
merged file's other number, which was unlinked. In the third, a user deletes one of two equal files while another site's exchange replaces the other. In the fourth, the editor had missed another site's new file, so the copy is not needless.
**Fix.** For the first, we stopped giving a held file's time to the files that it has merged with. The history then broke `Posix` instead, so that was undone. Nothing was built for the others. In the second and fourth any other answer would be wrong, so only looser checks could pass them. In the third, bytes that a user had meant to keep end up only in the history, because the rest of the exchange had yet to land.
**Test.** `tests/defects/simulated/simulator-misjudges-rare-histories.sh`, which is expected to fail.
**Cost.** None.
