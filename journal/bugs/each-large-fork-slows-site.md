# Each conflict copy of a file with large attributes makes a call on it hold up the site for longer
Status: fixed

**How it showed.** It is what is left of [large-forks-stall-site](large-forks-stall-site.md). While a file with 40 copies was being saved again and again, other calls took 48 ms in place of 4.
**Cause.** A file's record has all its forks, each with its attributes. Every call on it reads and writes the whole, and the site carries out one call at a time.
**Fix.** Once a file has forked, each set of attributes of over 256 bytes has a row of its own, named by its hash (`model/src/bulky.rs`, `tree/src/storage/parts.rs`). So do late changes of attributes.
Such a row is written once, read once in a command, compared by its hash, and decoded only for the fork that a call is about. Only faces that have changed are hashed.
**Test.** `tests/defects/access/each-large-fork-slows-site.sh` failed before and passes now, unchanged. So does `each-large-fork-adds-work.sh`, which measures the node's work, also where each copy has other attributes. A save of the file with 40 copies took 1,100 ms before, and 30 to 80 ms after, on a loaded machine.
**Cost.** The formats have changed. Each record has one more byte.
**Limit.** A call still reads the rest of every fork, and each distinct set of attributes as bytes. With 200 copies, others' calls took 25 to 95 ms beside 12 ms, and about 35 ms if the file had no attributes.
Forks with equal bytes merge, and all their attributes are then decoded.
**Review.** Run for its answers, not its speed: five forks with other large attributes each kept them on all nodes through a truncated log, a wiped node, a reset site, concurrent changes and deletes, and a kill of the site.

**It came back.** The story failed one run in 20 at 582031db. At 005f595c it failed a whole run, with 28 ms against 6, and five of eight runs of the builds in between, on a busy machine.
**Cause.** Since 8536b200, `keep_word` in `replica/src/ashore.rs` asked three questions of each fork after every command, and each decoded the record with all its forks. That was half of the executing thread's time.
It was the third such loop: `View::decoded` is said to be cheap to repeat, but kept no record that had forked.
**Fix.** It keeps those too, in one list for the process, and `keep_word` reads the committed state once. Looking up a file no longer derives the names of all its copies, and an old version's attributes are copied whole, not a byte at a time.
Decoding records went from 35% of the node's processor time to 3%.
**Cost.** A node keeps up to 16 MiB of long rows with their decoded forms, or the last two if they are longer. No format has changed.
