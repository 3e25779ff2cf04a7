# `status` read every lasting record
Status: fixed

**Found by** a tester of large returns.

**How it showed.** With 100,000 records of unread work, `status`, `/health` and `/metrics` took 0.7 s, and up to 7.6 s in a catch-up.

**Cause.** Each counted the records by reading their objects.

**Fix.** The node keeps a count for each page of records. `/health` asks for none. See [the design](../kept-reports.md).

**Test.** `counting_lasting_records_reads_only_those_beside_a_change`. `tools/bench/stalls/status-reads-every-lasting-record.sh` is the story at full size.

**Cost.** The first count after a start still reads all.
