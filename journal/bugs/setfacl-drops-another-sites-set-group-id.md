# `setfacl` undoes, with no record, bits that another site has added to the mode
Status: fixed

**Found by** an independent test of shutdowns and rights.
**How it showed.** At the office Kari runs `chmod g+s` on the team's folder. On the vessel she lets Ola in with `setfacl`. In either order a local disk keeps the bit. Here it is gone. The control has no `setfacl`.
**Cause.** `ModeOfList` kept only the sticky bit of those that were set meanwhile.
**Fix.** Every change of mode is logged with the mode that its author saw, and whether there was a list (crates/model/src/mode_change.rs). Where either site has an access list, it
changes only the bits that its author changed, and a mask's bits never become the group's own. Between two `chmod`s of something with no list the later still holds.
**Test.** `tests/defects/core/setfacl-drops-another-sites-set-group-id.sh`, and both orders in that file's unit test.
**Cost.** A new kind of change, used from level 3 on, and four more bytes in the log for each `chmod`.
