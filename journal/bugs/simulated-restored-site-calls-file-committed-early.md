# A site's word that a file was committed outlasted an adoption
Status: fixed

**How it showed.** Simulator seed 910021509, `NeverEarly`. A backup caught a file that a commit had renamed, and that was still shown under its old name. The restored site then adopted a state.
**Cause.** An adoption may replace the commits, so it ends such [words](locked-version-becomes-tentative-again.md). But it ended only those of the objects that it touched.
In this history no commit was taken back, so the word was still true. Nothing at the site proved that. This was found by reading, and the fix was tried together with that of seed 910015317.
**Fix.** An adoption begins by dropping all words.
**Test.** `no-word-outlasts-an-adoption.ron` failed before and passes now.
**Cost.** Such a file is tentative after the adoption too, until it is shown where the commits have it.
