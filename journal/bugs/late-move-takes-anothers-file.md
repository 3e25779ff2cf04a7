# A late move took another user's file out of a sticky directory
Status: fixed

**How it showed.** Bob moved his file home at sea, while root replaced it ashore. Root's file ended in Bob's home.
**Cause.** The replacement was the next version of Bob's file, and a move takes all versions.
**Fix.** In a sticky directory it is another file. See [Reports say what they do not know](../answers-about-state.md).
**Test.** `tests/defects/pilot/late-move-takes-anothers-file.sh`, which was written to show it at 7106f08.
