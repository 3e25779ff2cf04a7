# `resolve --id` deleted a version that was no longer at the path which had been listed
Status: fixed

**How it showed.** Short seed 3 broke `NoLostSave` in a run of `make test`. A user listed a conflict, read both files, and kept the original. Between the listing and the reading another
site's save had taken the copy's name. She had read that, and the command deleted the version that used to be there.

**Cause.** The id stood for the two versions, which had not changed, but not for where the copy was. Two saves of one copy fork it again, and only one keeps its name.

**Fix.** The id covers the copy's name too (`id` in `node/src/conflicts.rs`). The command is then refused, as for any conflict that has changed.

**Test.** `tests/defects/history/resolve-deletes-copy-that-lost-its-name.sh` failed before, and passes now.

**Cost.** After a copy has been renamed, the conflict has to be listed again.
**Review.** Run with the copy renamed and its name filled again, swapped with the original, or replaced, and with the original renamed and made anew. Each was refused.
It is not refused if [the directory has been replaced](resolve-deletes-copy-in-moved-directory.md).
