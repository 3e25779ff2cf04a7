# A bundle that met a power cut never delivered some files
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Two disks had a part of the same number, and `apply` skipped the second each time.

**Cause.** The export's note was not synced, and `apply` knew parts by their names.

**Fix.** Notes and their removal are durable. A crash between a part and its note can still repeat a number, so `apply` also tells parts apart by their last checksums.

**Test.** `tests/defects/commands/bundle-repeats-part-number-after-power-loss.sh`.

**Cost.** Two flushes for each part.
