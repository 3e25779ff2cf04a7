# With `serve --user`, a rename that changed only the case did nothing
Status: fixed

**How it showed.** The documents admitted it. [service-spoils-appends](service-spoils-appends.md) has the cause, the fix and the cost.
**Test.** `tests/defects/saves/service-skips-change-of-case.sh` failed before and passes now.
