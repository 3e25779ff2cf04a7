# Sites of two releases give one file different modes
Status: fixed

**Found by** a tester, on a fleet of 0.3.0 that was being upgraded.
**How it showed.** A `chmod g+s` crosses another site's `chgrp`. The upgraded site shows 755 and the other 2755. They still differed after both were upgraded and the level raised. This is a regression.
**Cause.** `limit_for` and `limit_for_new_group`, in `rules/src/apply.rs`, change what two old operations do, whatever the level. [Formats](../../docs/formats.md) asks for a new operation.
**Fix.** The entry itself says which rule holds, by a mark that only level 6 logs, since sites hear of a level at different times. Until then a set-id bit can pass to a new group, as in 0.3.0.
**Test.** `tests/defects/runbooks/two-releases-give-a-file-different-modes.sh`.
