# Sites of two releases give one file different modes
Status: open

**Found by** a tester, on a fleet of 0.3.0 that was being upgraded.
**How it showed.** A `chmod g+s` crosses another site's `chgrp`. The upgraded site shows 755 and the other 2755. They still differed after both were upgraded and the level raised. This is a regression.
**Cause.** `limit_for` and `limit_for_new_group`, in `rules/src/apply.rs`, change what two old operations do, whatever the level. [Formats](../../docs/formats.md) asks for a new operation.
**Fix.** None has been tried. The entry itself must say which rule holds, since sites hear of a level at different times.
**Test.** `tests/defects/runbooks/two-releases-give-a-file-different-modes.sh`, which is expected to fail.
