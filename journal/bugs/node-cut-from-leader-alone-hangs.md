# A node that reached a majority, but not its leader, hung
Status: open

**How it showed.** The path between one follower and the leader fails; both still reach the third node. Every call on that follower, reads too, waits for as long as the cut lasts, although it reaches a majority. The third node lists it as a sound `follower`. docs/promises.md, "Reads", says that no call waits for a minority of its site, and counts a call as waiting "if it took 10 s while its node could reach a majority".
**Cause.** From reading the code at 0e48e28: crates/sitelog/src/node.rs, `ask_leader`, knows only the direct way to the leader, and entries come only from it. The third node still hears the leader, so it refuses the pre-vote, and upkeep.rs, `tend`, never looks at whether the leader reaches every node.
**Fix.** Not reached. The script suggests a remedy.
**Test.** `tests/defects/nodes/node-cut-from-leader-alone-hangs.sh`, which is expected to fail.
