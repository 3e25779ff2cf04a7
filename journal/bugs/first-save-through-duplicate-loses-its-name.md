# After a crash, a program's first save through a duplicate is a copy, and the older version has the name
Status: tried and failed

**How it showed.** Found by the review of [overwrite-through-duplicate-undoes-its-saves](overwrite-through-duplicate-undoes-its-saves.md). Nothing is lost.
**Cause.** A program that closes a duplicate half-way through a save makes the same calls.
**Fix.** Taking every such close for a save was built, and published halves.
Giving the close its name only once the node has stopped would publish nothing early. That was not built, since `tests/defects/saves/half-closed-through-duplicate-takes-the-name.sh` makes the same calls,
with the same offsets and lengths, and needs the opposite. Only the meaning of the bytes differs, so no rule passes both. An older whole version with the save beside it harms less than half a drawing under its name at every site.
**Test.** `tests/defects/admitted/first-save-through-duplicate-loses-its-name.sh`, which is expected to fail.
**Cost.** None.
