# A site shows neither its own save nor what has replaced it, until that arrives
Status: fixed

**How it showed.** In kept histories of the simulator with a few steps changed at random, and in no new seed. `OwnSaves` is broken in seven, of which five have a restore.
**Cause.** A file stood in for an incoming backup only in the command that brought that backup, under a free name, and if its version was known and on the same line as before. A restored site deleted a file that it had moved, if the mode differed. And a draft was dropped while another that was in doubt hid its successor.
In the seventh history a stale editor has saved on top of the site's version. That save lands first and takes its place, while another successor is still on its way.
**Fix.** Six are fixed, and are among the kept histories (`freeze_files_backed_up` in `tree/src/frozen.rs`, `catch_up` in `local/overtaken.rs`, `may_drop` in `local/doubt.rs`). A backup that came earlier is looked for only among 256 incoming files, so a site with a longer backlog may still show neither.
The seventh was the check's fault. The editor that had saved the version saves again, so the site does show its successor. The check took a save for stale only if another site had written what was there.
It now also does if that file has become a conflict copy (`sets_aside` in `tools/sim/src/check/called.rs`). Holding the editor's save back until the other successor had landed would have hidden a newer version to show an older one.
**Test.** `tests/defects/simulated/replaced-save-is-out-of-sight.sh`.
**Cost.** A restored site's moved file may become a copy beside one whose mode has been changed.
**Review.** By a tester, of the fix as it then was: As strict as before, by reading: the same seven histories, with the one that still fails first. The other six must now pass in crates/sim/tests/histories.
