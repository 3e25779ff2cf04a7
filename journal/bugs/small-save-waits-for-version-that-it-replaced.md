# A small save waits until the large version that it replaced has crossed the link
Status: fixed

**Found by** an independent test of the core.
**How it showed.** Somebody saves 40 MB under a name by mistake, and soon saves one line over it. The vessel shows that line only after the whole of the replaced version has crossed its 2 Mbit/s link, and `hawser wait` hangs as long. For a 3 GB model that is over three hours. Under another name the line takes seconds.
**Cause,** by reading. From reading the code. A file has one job at a time (crates/wan/src/fetch/puller), which runs to its end so that a busy file advances (P130). A newer version waits for it, however much less it would take.
**Fix.** A job is given up once its version has been replaced by one that is under a quarter of what it still lacks. Sizes cannot shrink for ever, so a busy file still advances.
**Test.** `tests/defects/core/small-save-waits-for-version-that-it-replaced.sh`.
**Cost.** The large version stays at its author, as any that is replaced before it has begun to cross.
