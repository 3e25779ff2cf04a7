# A plain rename leaves a conflict copy under the old name
Status: fixed

**Found by** an independent test of the fixes to saves.
**How it showed.** A program saved `budget.bak` in one folder and renumbered a drawing in another. A concurrent edit followed, and also got a copy. It was a regression from fe670a87.
**Cause.** The last file that a process made passed for the drawing's next version by its ending alone.
**Fix.** It must be named after the drawing, or have a temporary name in the same folder.
**Test.** `tests/defects/saves/plain-rename-passes-for-broken-save.sh`.
**Cost.** A broken save whose new file is neither gets no early copy, as before fe670a87. An unrelated `.tmp` left in the same folder still causes one.
