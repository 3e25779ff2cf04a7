# A staged write or hole punch wipes another node's later save
Status: open

**How it showed.** An independent review of [earlier-truncation-wipes-later-saves](earlier-truncation-wipes-later-saves.md).
**Cause.** Staged ranges apply to the site's content at the moment of the save, and nothing compares them with what was saved there meanwhile.
**Fix.** None yet.
**Test.** `tests/defects/admitted/staged-write-wipes-later-save.sh` showed it at d4c99df, and is expected to fail.
**Cost.** None.
