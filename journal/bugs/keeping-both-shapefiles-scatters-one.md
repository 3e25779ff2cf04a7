# Keeping both shapefiles scatters one
Status: fixed

**Found by** a tester.
**How it showed.** `resolve --keep both` on each part gave the copy's parts different stems, and it no longer opened.
**Cause.** Each name had the site and the second of whoever first wrote that part.
**Fix.** A part of a layer is named after the layer's save. See [the decision](../carried-versions.md).
**Test.** `tests/defects/between-sites/keeping-both-shapefiles-scatters-one.sh`.
**Cost.** Nothing.
