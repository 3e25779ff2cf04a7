# Reloading in LibreOffice leaves a needless copy
Status: open

**Found by** an independent test of the fixes, with LibreOffice 7.4.
**How it showed.** Another site's version of an open .docx arrives. The user chooses File > Reload, edits and saves, and that version becomes a conflict copy. It is a regression: 5 runs of 5, against 1 of 5.
**Cause,** guessed. A reload reads the file into a temporary outside the tree, which [now passes for a backup](libreoffice-saves-over-unseen-version.md).
**Fix.** None has been tried. That fix stays, since a needless copy is the lesser harm.
**Test.** None yet. It needs LibreOffice, or a replay of its calls.
