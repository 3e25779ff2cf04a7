# After a pause, a `chmod` of a file that was being rewritten was undone
Status: fixed

**Found by** an independent test of the core.
**How it showed.** `chmod 600 report` succeeded after its writer's node had been paused. When the job ended the mode was 644 again.
**Cause.** The call [went to the old version](rename-after-pause-moves-old-version.md). That then counted as somebody's new work, and the rewrite took the name with its own rights.
**Fix.** As there. A resumed rewrite also takes over what was done to the old version's attributes, which covers another node's call during the pause (`tree/src/local/resume.rs`).
It takes no new owner, set-id bit or capability: such a version stays as a copy.
**Test.** The script of this name, and `crates/fs/tests/fs/finishing.rs`.
**Cost.** None of its own.
