# One user's copies of a file with large attributes stalled saves of other files with large attributes
Status: fixed

**How it showed.** The review of [large-forks-stall-site](large-forks-stall-site.md) gave the bystander's file 70 KB of attributes. Her save had not returned after a minute.
**Cause.** Calls on long records took turns in one queue, so hers were behind all of his.
**Fix.** Each user has a queue.
**Test.** `tests/defects/access/large-forks-stall-large-attributes.sh` failed before and passes now.
**Cost.** Any other call now waits for one such call from each user on each node.
**Review.** Run once with the bystander as an ordinary user, who also changes the mode and renames her file. The slowest round took 1 s. Several hostile users were not tried.
