# If `setfacl -b` meets another site's `chmod`, the old list's mask can become the group's rights
Status: open

**Found by** an independent test of shutdowns and rights.
**How it showed.** Kari's 0600 file is shared with Ola by an access list. At the office she ends that with `setfacl -b`, and saves a secret. On the vessel she runs `chmod u+x`. In either order a local disk ends with 0700. Here it is 0760 with no list, and all the group reads it. The control has no `chmod`.
**Cause.** the `chmod` is logged as a whole mode, whose group bits are the list's mask. Where the list is gone they become the group's own rights. crates/model/src/attrs.rs, `limit_without_list`, covers only the order in which the removal comes last.
**Fix.** None has been tried.
**Test.** `tests/defects/core/chmod-turns-removed-lists-mask-into-rights.sh`, which is expected to fail.
