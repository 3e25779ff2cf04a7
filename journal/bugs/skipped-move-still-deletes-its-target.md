# A move that is skipped still deletes the file that it was to replace
Status: fixed

**Found by** an independent test of the core, with random histories at three sites.
**How it showed.** The office moves `draft.dwg` into a folder, while a vessel runs `mv draft.dwg hull.dwg`. The vessel's move is skipped, yet `hull.dwg` is gone from both sites. The `move-move` record does not mention that. Half a rename has taken effect, against P10's "no missing name". The vessel's user did mean to replace those bytes, so P1 holds, and each half follows conflicts.md.
**Cause.** Inferred. The log has a delete and a move, and the rules decide each by itself.
**Fix.** None has been tried. Revive the replaced file, with a record, when its replacer's move is skipped and the name is empty.
**Test.** `tests/defects/core/skipped-move-still-deletes-its-target.sh`. It holds since [renames are kept whole](../whole-renames.md).
