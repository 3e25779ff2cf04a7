# A program that reloads a file in parts leaves a conflict copy
Status: fixed

**Found by** an independent test of the fixes to saves.
**How it showed.** A program read all of another site's version through four opens, and its save left a copy. It was a regression from 4d3f88d9.
**Cause.** Each handle counted alone, so each part was a glance.
**Fix.** A process's glances at a newer version are added up, and count as a guess once they cover it.
**Test.** `tests/defects/saves/reading-in-two-opens-passes-for-a-glance.sh`.
**Cost.** The save leaves a record, because a backup that is made in parts looks the same. The last 256 such reloads are tracked.
