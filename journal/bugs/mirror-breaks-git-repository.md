# Mirror breaks git repository
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A mirrored old server has a shared git repository. Kari commits to it there, and Ola in Hawser. A pass follows.
**Harm.** The pass puts Kari's branch at `refs/heads/main (from import TIME)`, which is no name for a reference. `git gc` and `git fsck` then fail there, and git does not list Kari's commit.
**Cause, by reading.** Only conflict copies get that spelling (tree/src/shown/conflict_name.rs:44). Where the rights differ, as they do once two users have each replaced a file, the pass names its version with `attributed_name` (`at_or_beside`, import/src/mirror/merge.rs:376).
**Test.** `tests/defects/administrator/mirror-breaks-git-repository.sh`, which is expected to fail.
