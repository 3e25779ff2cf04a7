# What a revoked site makes anew can take the name of a file that it has deleted
Status: fixed

**How it showed.** A revoked site ran `rm hull; mkdir hull`. The delete was undone, but the folder had the name and the file was a conflict copy. From reading only, a new file that claims its name, such as a database in WAL mode, does the same. Nothing is lost, and `hawser conflicts` lists it.
**Cause.** The primary shields only the objects that a void entry names. Which object has a name is worked out later, from all that want it.
**Tried.** The primary renamed a void new folder aside, just after its entry, if it showed a file of that name. In the simulator that saved the name in four stories of nine. It failed whenever the primary had just started, since it then shows the thief's tentative folder already, and when the folder was made under another name and moved. It also left no conflict record. A whole fix needs the committed holder of a name, and a forecast finds objects only by id. The database was not tried.
**Fix.** [It yields the name](../trust.md#names-under-void-keys).
**Test.** `tests/defects/fleet/void-newcomer-takes-the-name.sh`, and `tools/sim/tests/all/theft.rs`.
