# The shown owner of a group's merged folder can take another member's part with `chown`
Status: open

**Found by** an independent test of shutdowns and rights.
**How it showed.** Kari and Ola have made one folder at two sites, and it shows as Kari's. She runs `chown kari:team` on it, which seems to change nothing, and later `chmod 700`. Ola's part should become a conflict copy, but it is hers now, and closed. The control has no `chown`.
**Cause.** crates/tree/src/local/save.rs, `set_attrs`, spares another member's part only if the first part's rights change. So a change of owner that does nothing to hers is applied to his.
**Fix.** None has been tried.
**Test.** `tests/defects/core/chown-to-self-takes-members-part.sh`, which is expected to fail.
