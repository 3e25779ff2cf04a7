# After a pause of its node a running program can be overwritten
Status: fixed

Found by an independent test with real clients. Long after a pause of 14 s, `cp` on another node wrote over a running program, which crashed.

**Cause.** The site released the node's locks, and nothing took those of running programs and mappings again.

**Fix.** The node takes both kinds again as soon as it learns of the loss. A writer that opened the program meanwhile fails at its save. One that saves while the node is given up is not stopped, since no call may depend on a minority.

**Test.** `clients/pause-unprotects-running-program.sh`.

**Cost.** None.
