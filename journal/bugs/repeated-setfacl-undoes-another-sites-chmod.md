# Repeating an earlier `setfacl` undoes another site's `chmod`, and opens the file
Status: open

**Found by** an independent test of shutdowns and rights.
**How it showed.** Kari has once shared a file with Ola, and later made it 0644. At the office she closes it with `chmod o-r`, and saves prices in it. On the vessel she runs `setfacl -m u:ola:rw` again. Anybody reads the prices. The control has no second `setfacl`.
**Cause.** the stored list is the same as before, since `chmod` has changed the mask only in the mode. So crates/model/src/attrs.rs, `mode_of_list`, sees no other list, and the whole stale mode is logged.
**Fix.** None has been tried.
**Test.** `tests/defects/core/repeated-setfacl-undoes-another-sites-chmod.sh`, which is expected to fail.
