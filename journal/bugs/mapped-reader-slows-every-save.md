# One reader of a large mapping slows every save at the site
Status: fixed

**How it showed.** A viewer on one node looked through a model of 256 MiB by a read-only mapping, while a job on another node added a line to it ten times a second. Other users' saves, in any folder and on the other nodes, took 0.4 s instead of 8 ms. The manual has only the save of that file wait. A tester found it at 0ec16ca0. Nothing is lost, and no answer is wrong.
**Cause.** By reading: `KernelCache::caught_up` waits for the refreshes of all files, and each call waits for that on each node. Dropping the pages of a large mapping that is being read takes longer than `LONGEST_WAIT`, so each call waits all of that.
**Fix.** A call waits only for the refreshes that began after it did. A node's writers share their question to a tenant, so one slow answer held them all up: the shared question now ends once the rows are applied, and says whether the cache is behind. Only then does each writer ask for itself.
Telling refreshes apart by the node that caused them needed no second question, but would have left the appender's node slow. On two crowded cores the script's median went from 180 to 69 ms, in one run each.
**Cost.** One more exchange of messages for a call while a neighbour is refreshing any file. It needs level 6. A call that overlaps the slow change itself still waits for it, and so does one that reaches that node only through a third.
**Test.** `leases::tests::a_call_waits_for_a_cache_to_drop_its_own_change_and_no_earlier_one`, and `tools/bench/stalls/mapped-reader-slows-every-save.sh`. It judges speed, so it needs a quiet machine and is not in `make test`.
