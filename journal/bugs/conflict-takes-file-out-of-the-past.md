# Conflict takes file out of the past
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** The vessel's past shows a drawing as it was on Monday. Then it sails, and both it and the office edit that drawing. Once the office's version has arrived, the same second of the vessel's past no longer has the drawing at all, just when the crew would look for what they both began with. Its neighbours are there. In the control only the office edits it.
**Harm.** Wrong answer.
**Cause, by reading.** Crates/past/src/then/mod.rs:222-224. The office's version lands while the vessel shows its own fork, so its landing seems to have replaced nothing. `deepest` becomes `None`, and no older version of that branch counts as shown. This was read, not traced.
**Test.** `tests/defects/checked/conflict-takes-file-out-of-the-past.sh`, which is expected to fail.
