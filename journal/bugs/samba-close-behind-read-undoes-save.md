# A Samba close behind a read undoes the save
Status: fixed

**Found by** an independent test of the clients and connectors.
**Promise.** P8, P20, P39.
**How it showed.** A user rewrites a file and closes it while a read is under way, and an echo follows. All succeed, but the old version has the name. The control has no echo.
**Cause.** By reading: Samba puts the close off until the read ends, and by then the echo has made it root. crates/fs/src/samba/departures.rs takes any close by root for a departure.
**Fix.** None has been tried. Tell a logoff by more than the caller being root; until then, go by the lost connection alone.
**Test.** `tests/defects/clients/samba-close-behind-read-undoes-save.sh`, which is expected to fail.
