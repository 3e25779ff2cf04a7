# `log` says that nothing changed in a time that it knows nothing of
Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** It said "0 changes since" a time whose entries had been dropped, and exited 0.
- **Cause.** It never asked how far the log reaches.
- **Fix.** The answer says so. `log` prints what it has and the true time, and exits with 1 if `--since` asked for more.
- **Test.** `tests/defects/commands/log-says-no-changes-beyond-its-reach.sh`.
- **Cost.** The node's answer to `log` has another form, which no release had.
