# A delivered save undoes an absent site's delete
Status: fixed

**How it showed.** An absent office had read and deleted a vessel's file. The vessel's old disk then delivered it to the primary, and it came back. An edit likewise became a conflict copy. Found by a tester of the fixes.
**Cause.** The receiver [saves delivered bytes again](delivered-save-is-given-up.md), so that they cannot be given up. It cannot tell whether a silent site has them, or is about to say that it lacks them. That fix is kept, since the bug before it lost the save.
**Not tried.** A site could save a version again only when it sees it given up.
**Fix.** Delivered bytes land under the version that they belong to, which is still wanted. No new version is made. See [missing versions](../missing-versions.md).
**Test.** `tests/defects/recovery/delivered-save-undoes-later-delete.sh`.
