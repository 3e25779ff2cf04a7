# Saves were given up when a machine started again beside its restored backup
Status: fixed

**How it showed.** A site's backup was restored on a spare machine, and then the first machine booted. The copy heard of the original's unsent save, said that the site had lost it, and it was deleted everywhere. Found by a tester of the operator's tools.
**Cause.** A restore looks like a restart, so the two have the same founding, and each answered for both.
**Fix.** A link's first message names the site's cold start. A site that sees an earlier one come back raises `site-runs-twice`, says of none of that site's saves that it lacks them,
which keeps them from being given up, and lets each copy hold the link for 10 s in turn. With the first part alone the save was kept but never arrived.
Neither copy is superseded: they work like two sites until an administrator stops one. Two copies that never reach the same site are not noticed.
**Test.** `tests/defects/recovery/original-returns-beside-restored-backup.sh` failed before and passes now.
**Cost.** The first message has a new field. A restarted site's lost saves are given up as much as 5 s later, and those of a copy that is switched off ten minutes later.
**Review.** By a tester, of the fix as it then was: No false alarm through restarts, leader changes, restores, address changes, rebuilds and a reset. Two gaps: a restart or leader change at the alarmed site gives the save up (restart-beside-twins-gives-up-save), and the alarm's cure strands saves of a twin primary (wait-at-primarys-twin-strands-save). Its test is new, fails on the old build and passes now.
