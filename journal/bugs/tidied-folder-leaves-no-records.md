# Tidied folder leaves no records
Status: fixed

**Found by** a tester, at 804c73ba. It came with [the budgets](../budgets.md).
**How it showed.** The office replaced a folder of 1,500 unread files by its own, and at once renamed a folder inside. Only 1,024 of them got a lasting record.
**Harm.** Loss, once the history has ended.
**Cause.** `settle_some` leaves all but 512 routes to ticks, which judge the tree as it is by then. They follow only the top folder.
**Fix.** The paging is undone, and [one rename stops all saves](one-rename-stops-all-saves.md) again. Finishing the rest before each local call beneath the folder would have left other sites' changes there.
**Test.** `tests/defects/limits/tidied-folder-leaves-no-records.sh`.
