# A save through an old handle replaced a version that its program had never read
Status: fixed

**How it showed.** Simulator seed 3500025262, `Posix`. The version that the program had read was forgotten, and it had opened a later one without
reading it.
**Cause.** With the basis unknown, the handle's version was taken for it, and the newest version had the same bytes as that.
**Fix.** A forgotten basis stays the basis, so the newest version is kept as a copy.
**Test.** `an-old-handle-has-not-seen-what-its-process-never-read.ron` failed before and passes now.
**Cost.** None known.
