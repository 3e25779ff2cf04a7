# A removed folder's files show in the folder that replaces it
Status: fixed

**Found by** an independent test of the mount's fixes.
**How it showed.** The office saved a large archive, removed a folder and made it again. Until the archive had landed, a vessel had the withdrawn file beside the new one.
**Cause.** A regression of ef26e303. A delete waited for an unrelated archive, even in a folder that had been made anew.
**Fix.** That commit was undone, at the cost that [git-gc-takes-vessels-own-commits](git-gc-takes-vessels-own-commits.md) is open again.
**Test.** `tests/defects/fleet/archive-mixes-removed-folder-into-its-successor.sh`.
