# A search through Samba misses a name in another Unicode form
Status: fixed

**Found by** an independent test of failures that other systems have had.
**How it showed.** A name typed with `å` as one character opened a file that a Mac had stored with two. A search for it, as by `dir` or `del`, found nothing.
**Cause.** The mount hides other spellings from Samba, which then asks for the true one. In a search it compares that answer with what was typed, by a rule that knows only case.
**Fix.** While [the module](../samba-module.md) says that Samba is answering a search, its lookup finds a name that differs by more than case. To do so always would make a rename from one form to the other a collision.
**Test.** `tests/defects/public/samba-does-not-find-other-unicode-form.sh`.
**Cost.** Such a search gives the name as it was typed. A pattern with `*` or `?` is still matched by Samba alone, and so only in the stored form.
