# Where case is ignored, another user's spelling changes what `getcwd` says, and git then sees no changes
Status: open

**Found by** an independent test of real programs.
**How it showed.** Kari has entered Hull/ of a git working copy, by its true name, and has changed a file there. A colleague on the same node lists hull/. From then on Kari's `getcwd` says .../hull, a name that no listing has. Git goes by that: `git status .` and `git diff .` show no change, `git log FILE` shows no history, and `git add .` exits with 0 and adds nothing.
**Cause,** by reading. From reading the code. crates/fs/src/names/mod.rs, `lookup_for`, answers every spelling with the same node. Linux keeps one name for a directory, so it renames its entry to the spelling of whoever looked last, for every process on the machine. Only Samba is kept from that (`needs_true_spelling`).
**Fix.** None has been tried.
**Test.** `tests/defects/programs/other-spelling-changes-working-directory.sh`, which is expected to fail.
