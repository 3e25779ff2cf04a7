# After a crash, a program's first save through a duplicate is a copy, and the older version has the name
Status: tried and failed

**How it showed.** Found by the review of [overwrite-through-duplicate-undoes-its-saves](overwrite-through-duplicate-undoes-its-saves.md). Nothing is lost.
**Cause.** A program that closes a duplicate half-way through a save makes the same calls.
**Fix.** Taking every such close for a save was built, and published halves.
**Test.** `tests/defects/admitted/first-save-through-duplicate-loses-its-name.sh`, which is expected to fail.
**Cost.** None.
