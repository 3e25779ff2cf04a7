# Clients of two nodes' Samba servers both wrote a file that each had to itself
Status: fixed

**How it showed.** One client held a drawing and denied writing. Another saved it through a second node, and the first then saved over that, with no copy.
**Cause.** Each Samba keeps its own record of who has a file open.
**Fix.** [Claims](../excluding-nodes.md), which the nodes ask each other for.
**Test.** `tests/defects/pilot/samba-on-two-nodes-replaces-save.sh`, `nodes/samba-on-two-nodes-changes-open-file.sh` and `nodes/paused-samba-node-replaces-save.sh` failed before, and pass.
**Cost.** Clients that share a file for writing must use one server.
