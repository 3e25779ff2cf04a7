# A refused `fallocate` left an emptied file
Status: fixed

**How it showed.** An independent review of [refused-save-empties-file](refused-save-empties-file.md): `O_TRUNC`, a refused `posix_fallocate`, and a `close` that saved the empty file.
**Cause.** Only a refused write marked the rewrite as broken off.
**Fix.** So does this refusal, until the program writes all the same.
**Test.** `tests/defects/saves/refused-fallocate-empties-file.sh`, which failed before and passes now.
**Cost.** None known.
**Review.** The independent review that found it played its own story again, which now holds. It tried no variants.
