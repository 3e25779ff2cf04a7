# A directory that two sites had moved also stayed, empty, where it had been
Status: fixed

**How it showed.** Once, in the audit's `--previews --seed 3020` at 367fc3fe. Oslo made the directory at 144 s. At 172 s, a second after all its nodes had restarted and its link had come back, it moved it to `tree/`.
Bergen moved things into it there. Oslo moved it on at 181 s, and Bergen elsewhere at 186 s, which was skipped with a `move-move` record.
In the end every site had it, with its files, where Oslo had put it, and an empty one of that name in `tree/`. Both were committed. Nothing was lost.
**Cause.** Probably an adopted [preview](../previews.md). This is from the logs and the code: it was not reproduced, and the run kept no object ids.

- The audit is right. There was one `mkdir`, and every site lists two directories with different contents, so it is no kernel's stale name.
- At about 185 s every site logged `logging another site's changes as this one's`: Skarv 4 changes, Oslo 3 and Bergen 17. Skarv had come back from a power loss 3 s before. The run has no other adoption.
- Bergen had then not seen Oslo's second move, as its skipped move shows. So `tree/` was still the directory's place outside Oslo.
- `Tree::adopt` makes a previewed directory that the log lacks again, under a new id, where the preview has it. Such twins show as one only while they have the same place.
  A file has an echo, which brings the two together later. A directory has none, so if the original has moved on, the twin stays behind.

Adoption is older than 51a61d31. Nothing points to 4b36c457 or 471dcfb8. It is not known which site made the twin, or whether it was right to give up on the entries.

**Fix.** [Previews have been taken out](../previews.md#why-they-went), so no site makes another's directory again.
**Test.** The audit's `--backlog` is the same run. It never showed this at will.
