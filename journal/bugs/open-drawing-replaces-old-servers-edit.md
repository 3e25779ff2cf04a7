# Open drawing replaces old servers edit
Status: fixed

**Found by** a tester, at a7fbd9a3.
**How it showed.** An old server is mirrored while people work on both sides. Ola loads a drawing in Hawser, at the site that runs the mirror. Kari edits it on the old server, and the hourly pass brings that over. Ola, who has not seen it, saves. Another pass and `--compare` follow.
**Harm.** Kari's edit is gone from the tree, with no conflict copy and no record of unread work. Later passes do nothing, and `--compare` exits with 0, so the old server is switched off. Had Ola saved just before the pass, or sat at another site, both versions would have been kept.
**Cause, by reading.** A pass saves as an ordinary user of this site (`Call::Save`, import/src/mirror/merge.rs:138), and only another site's version is protected from a program that has not read it. `--compare` takes any later save for one that was made from the source's version (`was_in_tree`, mirror/comparison.rs:143).
**Fix.** As for [restored work](restored-work-is-overwritten-without-record.md): what a command saves counts as unread.
**Test.** `tests/defects/administrator/open-drawing-replaces-old-servers-edit.sh`.
**Cost.** The same.
