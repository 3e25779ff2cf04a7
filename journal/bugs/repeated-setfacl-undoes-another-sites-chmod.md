# Repeating an earlier `setfacl` undoes another site's `chmod`, and opens the file
Status: fixed

**Found by** an independent test of shutdowns and rights.
**How it showed.** Kari has once shared a file with Ola, and later made it 0644. At the office she closes it with `chmod o-r`, and saves prices in it. On the vessel she runs `setfacl -m u:ola:rw` again. Anybody reads the prices. The control has no second `setfacl`.
**Cause.** The stored list was the same as before, so the whole stale mode was logged as a plain `chmod`.
**Fix.** Every change of mode is logged with the mode that its author saw, and whether there was a list (crates/model/src/mode_change.rs). Where either site has an access list, it
changes only the bits that its author changed, and a mask's bits never become the group's own. Between two `chmod`s of something with no list the later still holds.
**Test.** `tests/defects/core/repeated-setfacl-undoes-another-sites-chmod.sh`, and both orders in that file's unit test.
**Cost.** A new kind of change, used from level 3 on, and four more bytes in the log for each `chmod`.
