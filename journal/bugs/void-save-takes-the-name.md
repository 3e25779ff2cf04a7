# A thief's database took the name of the firm's own
Status: fixed

**How it showed.** A revoked site emptied a table of a database in WAL mode. After the commit every site opened the empty one, and the true one was the conflict copy. An append to a site's own side did the same.
**Cause.** Such saves claim their name, and a claim outranks the version that [the primary saves first](../void-entries.md). The simulator's check looks at bytes, places and rights, not at which side has the name.
**Fix.** The primary's save claims the name too. Its timestamp is at least the void entry's, and no more than that entry's where it must be raised, since sites refuse one that is two ahead.
**Test.** `tests/defects/fleet/void-save-takes-the-name.sh`, and `theft::a_save_that_claims_the_name_does_not_get_it`.
**Cost.** One more version in the history for each void claim. Only the claimed file's own sides are defended: see [void-newcomer-takes-the-name](void-newcomer-takes-the-name.md).
