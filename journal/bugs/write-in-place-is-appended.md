# `RWF_NOAPPEND` appended
Status: fixed

**How it showed.** An independent review wrote at an offset through a descriptor with `O_APPEND`, and the bytes went to the end.
**Cause.** The kernel does not pass the flag on.
**Fix.** The node reads the call in `/proc` if an append does not come at the file's end. It cannot always: see [unprivileged-node-misplaces-appends](unprivileged-node-misplaces-appends.md).
**Test.** `tests/defects/saves/write-in-place-is-appended.sh`, which failed before and passes now.
**Cost.** One read of `/proc` for an append that races with another node's.
**Review.** The independent review that found it played its own story again, which now holds. It tried no variants.
