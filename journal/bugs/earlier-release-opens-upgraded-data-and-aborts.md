# 7106f08 opened upgraded data, wrote to it and aborted
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** It mounted the directory, and aborted at a row that it could not read.
**Cause.** The format had grown under the same number.
**Fix.** Since 46573afe the first start marks the data as format 56.
**Test.** `earlier-release-opens-upgraded-data-and-aborts.sh`, which showed at ffea39cb.
**Cost.** None known.
