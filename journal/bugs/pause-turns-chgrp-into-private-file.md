# A `chgrp` during a pause made a file private
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** A job rewrites a report of mode 644, and sets 664. While its node is paused, a colleague gives the report to the crew's group. Afterwards that is undone and the mode is 600, which nobody has asked for. There is no conflict. The control has no pause, and ends with 664 and that group.
**Cause.** crates/tree/src/local/resume.rs, `with_changes_since`: if both sides have changed any right, `no_wider_than` closes the file, since their groups differ.
**Fix.** A new group alone is no reason to narrow the rewrite's rights.
**Test.** `tests/defects/clients/pause-turns-chgrp-into-private-file.sh`.
**Cost.** None.
