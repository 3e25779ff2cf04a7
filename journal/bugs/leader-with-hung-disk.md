# A leader whose disk hung kept the lead
Status: fixed

**How it showed.** The disk of an office's leader hangs: writes neither fail nor return. The node stays `leader`, and `hawser node list` shows nothing wrong. Its neighbours go on saving, but nothing leaves or reaches the office for as long as the disk hangs, and if the office is the primary nothing is committed anywhere. docs/site.md says that three nodes carry on without any one, and that one which "cannot write its disk" is `catching-up`.
**Cause.** Only a write that returned an error counted. Heartbeats need no disk, so nobody campaigned, and the leader alone talks to other sites.
**Fix.** `sitelog/src/fitness.rs`. Each node reports its fitness: first whether it can write, then how many members it hears and is heard by. A leader that cannot write hands over at once, and one for which another has been fitter for 3 s gives way to it. A disk hangs if it has kept the log, or the applying of it, waiting 5 s longer than four syncs of the quickest majority take. So disks that are all slow, or a node that the majority needs, never count as hung. A leader whose own vote has moved on stops acting as one, although its Raft is waiting for the disk. No rule of Raft, of leases or of locks has changed: this only says when to ask for an election.
**Test.** `tests/defects/nodes/leader-with-hung-disk.sh` failed before, and passes now. `a_leader_whose_disk_hangs_hands_over` and `a_node_is_stuck_only_if_a_majority_is_far_quicker` pass.
**Cost.** A node whose disk alone stalls for some 13 s loses its programs' locks, as one whose disk is full does. Reports have two more fields, so the version of messages and the data format are raised.
**Review.** Run on the primary's three nodes: the leader's disk was frozen three times in turn, for 17 s each, while every node appended to one file. Saves crossed to and from another site within about 5 s each time,
and each of the 755 confirmed records was there once.
