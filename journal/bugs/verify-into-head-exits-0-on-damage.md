# `hawser verify | head` exited 0 over damaged files
Status: fixed

**Found by** an independent test of the service.
**How it showed.** With 600 damaged files and `pipefail`, the check passed.
**Cause.** Every broken pipe counted as success, for every command.
**Fix.** A report goes on without its reader, and ends with its verdict. Bytes that do not reach theirs, such as an archive, give status 141.
**Test.** `tests/defects/service/verify-into-head-exits-0-on-damage.sh`, which failed without the fix.
**Cost.** A version that is printed into `head` now ends with 141, as `cat` does.
