# Retiring a site drops the only sound copy of a deleted file
Status: fixed

**Found by** an independent test of the commands. A deleted file had rotted unnoticed at the primary, and `site retire` exited 0 without the vessel's copy.

**Cause, fix and cost** are those of [the same for a current file](retiring-drops-only-sound-copy.md).

**Test.** `tests/defects/commands/retiring-drops-only-sound-old-version.sh`.
