# Two programs at one site make a conflict copy, though no other site has changed the file meanwhile
Status: fixed

**How it showed.** In kept histories of the simulator with a few steps changed at random (`NoNeedlessConflict`). Also in seed 2000065452, where the first program had saved a conflict copy of the file.
There it breaks `OwnSaves`: the check does not know that the second save was made from the version that it replaces at a third site.
In seed 1051011 a colleague saves another site's file and moves it over the one that an editor has loaded. The manual asks for that copy, since such a file is new to the editor, so there the check asked too much. It now follows that move, and the history is kept as `seed-1051011`.
**Cause.** By reading: the first program has carried another site's version on (`adopt`), and the second's basis is older than that, so it counts as not having seen it. That mark is one for a file and all its forks.
**Tried.** We built a looser rule: the mark counts only if the other site's version is later than what the editor read. All three histories then pass, but in the second only because a colleague's save on top of another site's file is replaced unseen, with no copy. That breaks P4, so it was undone.
A mark for each fork, and one that names the temporary file, might mend the other two. Those were not built.
**Fix.** Two of the histories had come to pass meanwhile. In the third, what was kept as a copy was the empty temporary file that the second program had open. The mark no longer counts for an empty file of this site's
that a program fills through its own handle. An editor that had not seen the version before it still leaves that as a copy, since emptying a file holds on to it.
**Test.** `tests/defects/simulated/one-site-makes-needless-copy.sh`.
**Cost.** None.
