# A stale editor that renumbered its sheets replaced another site's version, and left no copy
Status: fixed

**How it showed.** Found by a tester of the fix for [editor-that-renames-its-file-leaves-no-copy](editor-that-renames-its-file-leaves-no-copy.md). An editor loaded `s1`, and another site's version arrived.
The editor renamed `s1` to `s2` and `s0` to `s1`, and saved `s2`. That version was in no file. Swapping two sheets, by three renames or by an exchange, did the same.
**Cause.** Whatever took the old name made the renamed file a backup, of which the site was taken to have made a copy. But the site makes none for a renumbering. And only one file of an exchange was followed.
**Fix.** `filled` in `fs/src/editors.rs` goes by the site's own test of a save: the file that takes the name is that user's work, at this site (`is_work_of` in `tree/src/local/unseen.rs`).
Otherwise what the editor has read stays with the renamed file. `exchanged` follows the second file too.
**Test.** `tests/defects/saves/editor-that-renumbers-leaves-no-copy.sh` and `editor-that-renumbers-saves-in-other-ways.sh` showed it before, and hold now.
**Cost.** A program that shifts numbered backups of other people's work is taken to renumber them. If another site has shifted them meanwhile, that can leave a needless copy. No stored or sent shape has changed.
**Review.** By a tester, of the fix as it then was: 150 random stories of editors, renames and eight ways to save lost no other site's work (start lost 3). One new needless copy: second-renumbering-makes-needless-copy. renumbering-beside-editor-makes-needless-copy is from an earlier fix of today.
