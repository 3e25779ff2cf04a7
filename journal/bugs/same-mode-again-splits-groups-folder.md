# Giving a group's merged folder the mode that it has already splits it in two
Status: fixed

**Found by** an independent test of the core.
**How it showed.** Kari and Ola have made one folder at two sites, and it shows as one. Later Kari gives it the mode that it has already, as `chmod -R g+w` or `cp -a` does. Ola's files leave it for a conflict copy, at every site, though both parts still have the same group and mode. `chgrp` to the same group does so too.
**Cause,** by reading. From reading the code. membership_after (crates/fs/src/attributes/membership.rs) adds Kari's note to the changes. Her part's rights do not change, so set_attrs (crates/tree/src/local/save.rs) applies them to both parts. Ola's then has a note with her uid, and is_a_groups no longer holds for it.
**Fix.** A member's note goes only on that member's own parts of a merged folder.
**Test.** `tests/defects/core/same-mode-again-splits-groups-folder.sh`.
**Cost.** None.
