# A log that two nodes kept appending to never left its site
Status: fixed

**Found by** an independent check of the promises.

**How it showed.** Two jobs on two nodes ran as `job >>shared.log`. The other site got no line while both ran.

**Cause.** Each node lets go of an open log every 20 s, but content left only once no node held it.

**Fix.** A hold notes whether all its saves have only appended. If so, other sites get the file whenever any node lets go (`tree/src/local/sketch.rs`).

**Test.** The script of this name.

**Cost.** One added field in a stored row.
