# The shown owner of a group's merged folder can take another member's part with `chown`
Status: fixed

**Found by** an independent test of shutdowns and rights.
**How it showed.** Kari and Ola have made one folder at two sites, and it shows as Kari's. She runs `chown kari:team` on it, which seems to change nothing, and later `chmod 700`. Ola's part should become a conflict copy, but it is hers now, and closed. The control has no `chown`.
**Cause.** `set_attrs` in crates/tree/src/local/save.rs spared another member's part only if the first part's rights changed. So a change of owner that did nothing to hers was applied to his.
**Fix.** Only root's change of owner reaches another member's part. The owner is the one right in which merged parts can differ.
**Test.** `tests/defects/core/chown-to-self-takes-members-part.sh`.
**Cost.** None known.
