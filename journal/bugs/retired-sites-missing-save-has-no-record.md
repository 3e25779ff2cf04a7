# No record said that a retired site's save was missing
Status: fixed

**Who found it.** An independent run of 12,000 new simulator seeds at ffea39cb, in seed 55001610.
**How it showed.** Word of a vessel's save had spread without its bytes. The vessel was retired, and the primary called the save missing. Another site then listed no record of that.
**Cause.** The index of doubted files was written only when a change made a record doubted. Once a command had retired the author, the old record counted as doubted too, though it had no row. So none was written.
**Fix.** The row is written whenever the new record is doubted (`tree/src/shown/index.rs`). Commit 46573afe has that, and it alone makes the history pass at ffea39cb. It costs a row at each change to such a file.
**Test.** `tools/sim/tests/histories/seed-55001610.ron`
