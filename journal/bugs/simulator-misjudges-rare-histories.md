# The simulator's checks object to four histories that seem sound
Status: open

**How it showed.** In kept histories of the simulator with a few steps changed at random, and in no new seed.
**Cause.** By reading, the checks'. In the first, another site's finished file has taken the time of a held one that it had merged with, and passes for that. In the second, the check does not know a
merged file's other number, which was unlinked. In the third, a user deletes one of two equal files while another site's exchange replaces the other. In the fourth, the editor had missed another site's new file, so the copy is not needless.
**Fix.** None has been tried. Each would make a check looser.
**Test.** `tests/defects/simulated/simulator-misjudges-rare-histories.sh`, which is expected to fail.
**Cost.** None.
