# A node aborted when its machine had run out of process ids
Status: fixed

**How it showed.** In `hawser-bench fleet` with seed 9302, one office could not read a note after `hawser wait` had succeeded. The machine had run out of ids, and the check hid the error.
**Cause.** A tokio runtime panics if it cannot start a thread for work that blocks, and has none. The site log's ended after ten idle seconds, as during that benchmark's check.
The node then aborted, and every read failed with `ENOTCONN`. That run kept no logs, so that this was its cause is inferred.
**Fix.** Each runtime keeps a thread. A large commit, and `hawser usage`, do their work themselves if they get none.
**Test.** `tests/defects/nodes/node-without-threads-stops.sh` failed before and passes now. Only the site log's abort was seen; the others were found by reading.
**Review.** Under a `pids` limit, a node that stayed up was refused 6,249 threads, and had all of 3,000 notes and a file of 20 MB right after `wait`. No read gave wrong bytes or a missing name.
`wait-without-threads-is-right` keeps that trial, and shows that a wait fails at a node which has died. The one sighting was never reproduced.
**Cost.** Ten more wake-ups a second. A node that must start, or begin to lead, with no id left still stops.
