# A save that was lost with its disks kept the next one from leaving its site
Status: fixed

**How it showed.** Found by a tester of the core. A vessel was restored, and saved a large file again. That never reached the office while another vessel was at sea.
**Cause.** There is one fetch for each file and author, and it always began with the lost fork, which nobody could supply.
**Fix.** When a fetch is given up, the author's next fork of that file has its turn (`take_on_next_fork` in `wan/src/fetch/puller/admit.rs`).
**Test.** `tests/defects/fleet/lost-save-blocks-the-next-save.sh` showed it before, and holds now.
**Cost.** If one author has two forks on their way and the link drops, what had arrived of the first is no longer pinned.
**Review.** By a tester, of the fix as it then was: Ran it with two roll-backs in a row, and with a restart and a cut during the new save's transfer. The save arrived both times.
