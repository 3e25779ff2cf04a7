# Fast clock spoils destructions command
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A vessel's clock is half a minute fast. Ransomware aboard overwrites 600 drawings. At the office the administrator runs the command in the `destruction` alarm, and tries again for as long as it is refused.
**Harm.** It is refused, since its time "is in the future", for as long as the clock is fast by. Once it is accepted it exits with 0, having put back few of the drawings or none.
**Cause, by reading.** The alarm takes its time from the entry's own clock (`Runs::note`, past/src/bursts.rs:66). The restore dates an entry that claims a time still to come by its arrival (`dated`, replica/src/log/times.rs:15), which is before the alarm's time. So those changes are not among the ones to undo.
**Test.** `tests/defects/administrator/fast-clock-spoils-destructions-command.sh`, which is expected to fail.
