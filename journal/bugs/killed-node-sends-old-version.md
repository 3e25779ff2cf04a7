# `sendfile` on a node that is killed sends an old version
Status: fixed

**How it showed.** As a variant of [paused-node-sends-old-version](paused-node-sends-old-version.md), which has the cause, the fix and the cost.
**Test.** `tests/defects/nodes/killed-node-sends-old-version.sh` failed before and passes now.
