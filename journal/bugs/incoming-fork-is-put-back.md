# A name was empty until the bytes of a fork that had been put back were here
Status: fixed

**How it showed.** The simulator's `LateBytes`, at seed 3298534883428, once records of unread work had changed the order of its entries. The shrunk history fails without those too.
**Cause.** A skipped move's delete of a fork and the primary's `PutBack` are applied in one command. Between them nothing was on its way to the name, so the version that stood in there moved aside, and stayed aside.
**Fix.** At its end a command asks again whether what was shown at its start must stay.
**Test.** `tools/sim/tests/histories/incoming-fork-is-put-back.ron`.
