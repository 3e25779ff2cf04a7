# `setfacl` undoes, with no record, bits that another site has added to the mode
Status: open

**Found by** an independent test of shutdowns and rights.
**How it showed.** At the office Kari runs `chmod g+s` on the team's folder. On the vessel she lets Ola in with `setfacl`. In either order a local disk keeps the bit. Here it is gone. The control has no `setfacl`.
**Cause.** crates/model/src/attrs.rs, `ModeOfList`, keeps only the sticky bit of those that were set meanwhile. `chmod u+x` is lost likewise.
**Fix.** None has been tried.
**Test.** `tests/defects/core/setfacl-drops-another-sites-set-group-id.sh`, which is expected to fail.
