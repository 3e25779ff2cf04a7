# Listing `.hawser/unread` took gigabytes
Status: fixed

**Found by** a tester of large returns.

**How it showed.** With 10,000 lasting records, 32 programs that each listed one small folder made the node grow by 2 GB. With 100,000, one listing took 22 s.

**Cause.** Each lookup after a pause built the tree of all records, and callers shared nothing.

**Fix.** The node keeps the records by folder, in classes that every user is told the same about. A lookup or a listing asks only about what it names, and eight are made at once. See [the design](../kept-reports.md#lasting-records).

**Test.** `a_report_on_thousands_of_records_reads_rows_only_for_those_that_it_names` counts rows, and `every_user_is_told_what_asking_about_each_record_would_tell_them` checks the answers. `tools/bench/stalls/listing-unread-work-takes-gigabytes.sh` is the story at full size.

**Cost.** The records take memory, and each lookup confirms that the node is current.
