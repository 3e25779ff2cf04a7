# Each conflict copy of a file with large attributes makes a call on it hold up the site for longer
Status: open

**How it showed.** It is what is left of [large-forks-stall-site](large-forks-stall-site.md). While a file with 40 copies was being saved again and again, other calls took 48 ms in place of 4.
**Cause.** A file's record has all its forks, each with its attributes. Every call on it reads and writes the whole, and the site carries out one call at a time.
**What was tried.** Such calls take turns, so that others wait for only one of them. The cure is to give the attributes rows of their own, and that has not been tried.
**Test.** `tests/defects/access/each-large-fork-slows-site.sh` is expected to fail. It shows the slowing with 40 copies. The stall of seconds with hundreds is reckoned, since making them would take minutes.
