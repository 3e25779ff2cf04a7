# A mistyped log level still silenced errors beside a module
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** With `--log warning,hawser_wan=debug`.
**Cause.** The first fix judged the filter as a whole.
**Fix.** Each of its parts is judged.
**Test.** `tests/defects/service/mistyped-level-beside-module-silences-errors.sh`, which failed without the fix.
**Cost.** None known.
