# A stale editor that saved by `RENAME_EXCHANGE` left no copy
Status: fixed

**How it showed.** An independent review had an editor exchange a temporary file with a drawing that it had not seen, and remove the temporary name.
**Cause.** An exchange ignored the caller's basis.
**Fix.** An exchange that is a save keeps an unseen version as a conflict copy too, whichever name comes first.
**Test.** `tests/defects/saves/exchange-hides-unseen-version.sh`, which failed before and passes now.
**Cost.** Such an editor makes a copy at each conflict, and never replaces its own.
**Review.** The independent review that found it played its own story again, which now holds. It tried no variants.
**Review of the tests.** An independent review found the change to the simulator's check as strict: it admits one new conflict copy, equal to the unseen file, and nothing else.
