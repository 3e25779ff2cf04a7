# A restored site repeats a new file that has since been renamed
Status: fixed

**How it showed.** It is what is left of [restored-site-leaves-needless-copy](restored-site-leaves-needless-copy.md). The file shows under both names. Nothing is lost.
**Cause.** Taking a repeat back is safe only where an ordinary delete gives way to whoever has chosen it. Deleting one side of a conflict keeps the other. Deleting one of two names keeps nothing.
**Tried.** The taking back that mended the other cases was held against this one. `backups::a_repeat_stays_if_anybody_has_chosen_or_changed_it` has a site that sees both names and deletes the newer, while the restored site is away.
A delete of the repeat then leaves neither. Moving it to the newer name, where the two merge, would keep the bytes, but under the name that was deleted.
**Fix.** The second: [the repeat follows](../old-disks.md#a-repeat-follows-its-original), and is never deleted. That test has changed.
Two relatives stay too. A program's backup that the cold start has made a file of its own has no id in common with the first. And if a renamed file has been saved since, nothing says that its deleter saw that save.
**Test.** `tests/defects/recovery/restored-site-repeats-renamed-file.sh`, and `backups::a_new_file_that_is_sealed_twice_follows_its_renames`.
**Cost.** None.
