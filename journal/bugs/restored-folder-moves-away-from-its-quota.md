# A restored folder that is moved leaves its quota behind
Status: open

**Found by** the fix of `restored-folder-loses-its-quota`.

**Cause.** The quota still names the deleted folder, whose heir is found by its place.

**What a fix needs.** A record of which folder a directory stands for. The primary could instead log the quota again for the heir, but that would race with an administrator who lifts it.

**Test.** `tests/defects/commands/restored-folder-moves-away-from-its-quota.sh`.
