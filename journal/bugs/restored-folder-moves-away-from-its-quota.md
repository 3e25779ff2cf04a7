# A restored folder that is moved leaves its quota behind
Status: fixed

**Found by** the fix of `restored-folder-loses-its-quota`.

**Cause.** The quota still names the deleted folder, whose heir is found by its place.

**Fix.** Before a site moves a directory that has the place of such a folder, or of a deleted one above it, it logs that directory as the deleted one's heir. The primary could instead log the quota again, but that would race with an administrator who lifts it.

**Test.** `tests/defects/commands/restored-folder-moves-away-from-its-quota.sh`.
**Cost.** A new operation, `Heir`, and a field for it. A directory's rename reads the quotas.
