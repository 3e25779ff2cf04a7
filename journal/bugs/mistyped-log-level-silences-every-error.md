# A mistyped log level silenced every error
Status: fixed

**Found by** an independent test of the service.
**How it showed.** With `--log warning` the log stayed empty.
**Cause.** A word that is no level was taken for a module's name.
**Fix.** It is refused as bad usage, with the levels.
**Test.** `tests/defects/service/mistyped-log-level-silences-every-error.sh`, which failed without the fix.
**Cost.** A node with such a setting does not start until it is corrected.
