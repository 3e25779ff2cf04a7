# In the simulator, a log beside a conflict copy has a record or a name that the checks do not expect
Status: open

**Found by** the seeds from 2^55: three of some 2,800.
**How it showed.** Twice `Records` expected a record for a pinned log that lay beside its own version. Once `Posix` saw a log pass between two copies with equal bytes.
**Cause.** The reference does not derive conflict names, so it cannot tell that a pinned log is at home beside a copy that is not pinned. And a log follows the first copy with its version's bytes, which sealing can change.
**Fix.** None has been tried. To make the tree as blind as the reference would show such a log beside a wrong version.
**Test.** `tests/defects/simulated/simulated-log-beside-derived-name-is-misjudged.sh`, which is expected to fail.
