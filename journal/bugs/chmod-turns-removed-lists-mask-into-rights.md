# If `setfacl -b` meets another site's `chmod`, the old list's mask can become the group's rights
Status: fixed

**Found by** an independent test of shutdowns and rights.
**How it showed.** Kari's 0600 file is shared with Ola by an access list. At the office she ends that with `setfacl -b`, and saves a secret. On the vessel she runs `chmod u+x`. In either order a local disk ends with 0700. Here it is 0760 with no list, and all the group reads it. The control has no `chmod`.
**Cause.** The `chmod` was logged as a whole mode, whose group bits were the list's mask.
**Fix.** Every change of mode is logged with the mode that its author saw, and whether there was a list (crates/model/src/mode_change.rs). Where either site has an access list, it
changes only the bits that its author changed, and a mask's bits never become the group's own. Between two `chmod`s of something with no list the later still holds.
**Test.** `tests/defects/core/chmod-turns-removed-lists-mask-into-rights.sh`, and both orders in that file's unit test.
**Cost.** A new kind of change, used from level 3 on, and four more bytes in the log for each `chmod`.
