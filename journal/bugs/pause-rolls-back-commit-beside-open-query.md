# A pause rolled back a commit that was made beside an open query
Status: fixed

**Found by** an independent test of the core.
**How it showed.** With `journal_mode=truncate` and `synchronous=normal`, a row that another site had read was gone after a pause.
**Cause.** The truncation that commits stayed staged, so the site had a hot journal. Writes that commit were saved, but `ftruncate` takes another way.
**Fix.** It goes through `saving_commits` too.
**Test.** `tests/defects/core/pause-rolls-back-commit-beside-open-query.sh`, and `core/transactions-leave-whole-in-every-mode.sh` for 24 combinations of settings.
**Cost.** Such a commit takes a save of the journal, as with `synchronous=full`.
