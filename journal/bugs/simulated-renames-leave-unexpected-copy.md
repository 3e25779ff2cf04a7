# In the simulator, renames around a file that somebody has read leave an unexpected copy
Status: open

**How it showed.** Seven of about 28,800 [new seeds](../new-seeds.md): five break `Posix`, one `NoNeedlessConflict` and one `NoSupersededSave`. Each ends with one more listed copy, and nothing is lost.
**Cause.** Not traced. In six, a user has read one version under a name, and renames then bring another there. By reading, the rules for [unread work](../unread-work.md) keep that one, in a case that the simulator's model does not allow.
In the seventh, a restored site takes over and pins a copy that had been renamed over another file. That rename is then skipped, and what it replaced is put back.
**Test.** `tests/defects/simulated/simulated-renames-leave-unexpected-copy.sh`, which is expected to fail.
