# A pause between a script's commands publishes half its output
Status: open

**How it showed.** A tester paused a node under a loop of `{ head; sleep 1; tail; } >file`. Another site had the head alone under the real name until the node was back. 0ec16ca0 does the same.

**Cause.** A close in an open's first second may have been the last, so `leave_unfinished` ends the hold, though the node may return and say otherwise.

**Test.** `tests/defects/saves/pause-between-commands-publishes-half.sh`.
