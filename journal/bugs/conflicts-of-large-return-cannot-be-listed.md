# With 200,000 conflicts, `hawser conflicts` listed none
Status: fixed

**Found by** a tester of large returns.

**How it showed.** It failed after 60 s, and blamed the node.

**Cause.** The node made every report before it sent any.

**Fix.** The node keeps the conflicts in order, and sends 200 at a time. See [the design](../kept-reports.md).

**Test.** `a_conflict_is_found_by_path_or_id_and_a_page_is_listed_without_a_search` counts rows, and `tests/defects/limits/conflicts-are-listed-page-by-page.sh` checks the pages. `tools/bench/stalls/conflicts-of-large-return-cannot-be-listed.sh` is the story at full size.

**Cost.** A list that breaks off has been printed in part, and the command then fails. The list takes memory.
