# Nodes of two releases disagree on a name
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Under 0.2.1 two sites edit a drawing in a folder called `refs`, which leaves a conflict copy. The office is then upgraded node by node, while people work. On each node somebody lists the folder, and renames the copy by the name that the listing gave.
**Harm.** Nodes of one site list different names for the copy, for as long as they run different releases. On a node whose release is not the leader's, the listed name cannot be renamed or deleted: "No such file or directory", and `rm -r` of the folder fails.
**Cause, by reading.** The name of a copy beneath `refs` is worked out whenever it is read, and the new spelling does not wait for level 5 (tree/src/shown/conflict_name.rs:44). Each node lists by its own release, and the leader executes the call by its own.
**Test.** `tests/defects/administrator/nodes-of-two-releases-disagree-on-a-name.sh`, which is expected to fail.
