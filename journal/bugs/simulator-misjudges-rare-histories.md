# The simulator's checks object to four histories that seem sound
Status: fixed

**How it showed.** In kept histories of the simulator with a few steps changed at random, and in no new seed.
**Cause.** In three, the checks'. In the first, another site's finished file has taken the time of a held one that it had merged with, and passes for that. In the second, the check does not know a
merged file's other number, which was unlinked. In the third, a user deletes one of two equal files while another site's exchange replaces the other. In the fourth, the editor had missed another site's new file, so the copy is not needless.
**Fix.** The third was a real loss: an exchange of a copy with its original is [now two moves](../unread-work.md). For the others the checks have learnt one fact each.
A held file that is moved together with another site's finished, equal one may publish that. A version goes on through a rename that merges it. Another site's new file under the name is a save that an editor has missed.
For the first, we had tried not giving a held file's time to the files that it has merged with. The history then broke `Posix` instead.
**Test.** `tests/defects/simulated/simulator-misjudges-rare-histories.sh`.
**Cost.** None.
