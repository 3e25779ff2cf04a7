# A stale editor that is slow between a delete and a create leaves the unseen version only in the history
Status: fixed

**How it showed.** As a variant of [slow-stale-editor-leaves-no-copy](slow-stale-editor-leaves-no-copy.md), which has the **cause**, the **fix** and the **cost**.
**Test.** `tests/defects/saves/slow-stale-delete-and-create-leaves-no-copy.sh` failed before, and passes.
