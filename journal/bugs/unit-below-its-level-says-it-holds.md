# Unit below its level says it holds
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A fleet has been upgraded from 0.2.1, and has not raised its level. Somebody marks an assembly's folder with `hawser unit`, and saves a part and then the assembly that needs it. The part is slow to cross.
**Harm.** The command says "Other sites show what is changed in it from now on in the same order", and exits with 0. The other site shows the assembly without its part.
**Cause, by reading.** `hawser unit` (hawser/src/unit.rs) only sets an attribute, and does not ask for the level.
**Test.** `tests/defects/administrator/unit-below-its-level-says-it-holds.sh`, which is expected to fail.
