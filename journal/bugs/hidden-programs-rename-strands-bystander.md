# On a node in a container, a rename gave `ESTALE` to a program in another directory
Status: fixed

**How it showed.** The tester of [racing-moves-confuse-the-kernel](racing-moves-confuse-the-kernel.md), whose fix had caused it, ran a node in a process namespace of its own. After `mv cur old; mv new cur`, a shell in `old` got `ESTALE` for good.
**Cause.** All callers are then thread 0, so the node cannot know which of its answers a rename acts on. It gave up all that it might be.
**Fix.** Such an id is only not given out again. It goes on serving those who have it, and `..` follows.
**Test.** `tests/defects/nodes/hidden-programs-rename-strands-bystander.sh` failed before, and passes now.
**Cost.** `getcwd` may fail there. If the kernel did take that directory for removed, which needs a race between two such callers and another node, a program that stands in it finds it empty.
**Review.** By a tester, of the fix as it then was: Read the fixes and ran their tests, which hold. No variants were run.
