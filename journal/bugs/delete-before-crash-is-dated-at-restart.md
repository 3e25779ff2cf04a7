# A delete just before a crash is dated at the restart
Status: fixed

- **Found by** an independent test of the connectors.
- **How it showed.** `.hawser/past` showed the file for as long as its site had been down.
- **Cause.** Ending a dead node's holds edited every draft as if by a new call. No entry could be dated more than a minute early either.
- **Fix.** That edit leaves a draft its date, and the date has no bound.
- **Test.** `tests/defects/connectors/delete-before-crash-is-dated-at-restart.sh`.
- **Cost.** As for [a save before a stop](going-back-undoes-save-from-before-a-stop.md).
