# Conflict erases file from the past
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** The office saves a drawing, and the vessel has it. The link goes down, both edit the drawing, and the link comes back: an ordinary conflict. Somebody aboard then looks in `.hawser/past` (or Previous Versions) for the drawing as it was before either edit.
**Harm.** At the vessel the drawing is gone from every second of the past before its own edit: "No such file or directory", and no listing has it. The same second showed it a moment earlier. A folder that is copied out of the past lacks just the files that were in conflict, and `cp -a` exits with 0.
**Cause, by reading.** When the office's version lands, the vessel's own save is the only landed one, and is on the other branch. So `depth_landed_before` (tree/src/shown/record.rs:193) finds no ancestor, and the landing is noted with `replaced: None`. `as_it_was` (past/src/then/mod.rs:223) takes that for "nothing was shown until then", and passes over every earlier version.
**Test.** `tests/defects/administrator/conflict-erases-file-from-the-past.sh`, which is expected to fail.
