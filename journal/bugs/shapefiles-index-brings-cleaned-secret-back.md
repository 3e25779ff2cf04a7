# A shapefile's index brings a cleaned secret back
Status: fixed

**Found by** a tester.
**How it showed.** An index was saved at sea while the table was cleaned ashore and its folder opened. The old table came back as a copy that all could read.
**Cause.** Saving one part saved the others again, as new versions that nothing concealed. The vessel had not heard of the cleaning.
**Fix.** An index saves no other part. A concealment reaches the versions that carry its bytes, whichever is committed first. See [the decision](../carried-versions.md).
**Test.** `tests/defects/checked/shapefiles-index-brings-cleaned-secret-back.sh`, and `tests/defects/between-sites/new-shapes-bring-cleaned-secret-back.sh`.
**Cost.** The carried table stays withheld from newcomers until somebody saves it.
