# Destructions command leaves ransomwares names
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Ransomware first renames 600 drawings to `NAME.locked`, and then overwrites each. The administrator runs the command in the `destruction` alarm.
**Harm.** It exits with 0 and the alarm ends, but every drawing is still called `NAME.locked`.
**Cause, by reading.** A run begins with its first save or delete (`Runs::note`, past/src/bursts.rs:68), and the command goes back to one second before that (node/src/bursts.rs:67). The same user's moves just before it are not taken in.
**Test.** `tests/defects/administrator/destructions-command-leaves-ransomwares-names.sh`, which is expected to fail.
