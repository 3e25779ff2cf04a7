# An interrupted rebuild could not be run again
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The directory was "not empty" for `backup rebuild`, and "not a Hawser data directory" for `serve`.

**Cause.** Only an error cleared it, and nothing told it from a node that has lost its identity.

**Fix.** `Home::create` first makes the file `being-prepared`, which goes when the node or seed is complete. A directory that has it, and only such names as a preparation makes, is cleared.

**Test.** `tests/defects/commands/interrupted-rebuild-cannot-be-run-again.sh`, and a unit test in `node/src/home.rs`.

**Cost.** Two flushes. A join that has spent its token needs a new one.
