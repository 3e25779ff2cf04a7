# `.hawser/status.txt` made a report of every conflict
Status: fixed

**Found by** a tester of large returns.

**How it showed.** With 100,000 conflicts one reader waited 47 s. With 10,000, a hundred readers added 750 MB.

**Cause.** Each reader had all conflicts found and described, and 500 printed.

**Fix.** The page takes its count from the kept list, and describes only what it prints. See [the design](../kept-reports.md).

**Test.** `a_conflict_is_found_by_path_or_id_and_a_page_is_listed_without_a_search` and `saves_beside_thousands_of_conflicts_read_few_rows_again` count rows. `tools/bench/stalls/status-page-reads-every-conflict.sh` is the story at full size.

**Cost.** The list takes memory.
