# A commit leaves its branch while an unrelated archive crosses the link
Status: fixed

**Found by** an independent test of the mount's fixes.
**How it showed.** The office saved a large archive, committed to a repository and ran `git gc`. A vessel still showed the deleted `refs/heads/main`, and its next commit dropped the office's from the branch.
**Cause.** A regression of ef26e303. Each delete waited for all of its user's recent archives, though the pack had landed.
**Fix.** That commit was undone, at the cost that [git-gc-takes-vessels-own-commits](git-gc-takes-vessels-own-commits.md) is open again.
**Test.** `tests/defects/fleet/archive-keeps-stale-git-branch.sh`.
