# A mirror saved into a vessel's conflict copy
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After the original had been deleted in the tree, the source's next edit went into the copy.

**Cause.** Any side of the remembered object counted as the twin.

**Fix.** A side counts only if it has the source's last bytes, or is no copy and has the name or was made from those bytes.

**Test.** `tests/defects/commands/mirror-saves-into-another-sites-conflict-copy.sh`, and `mirror-saves-into-renamed-conflict-copy.sh`.

**Cost.** None.
