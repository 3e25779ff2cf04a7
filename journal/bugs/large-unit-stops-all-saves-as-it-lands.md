# A large unit stopped all saves as it landed

Status: fixed

**Found by** a tester: `tools/bench/stalls/large-unit-stops-all-saves-as-it-lands.sh`. An index was saved before and after 100,000 parts. When the last bytes landed, every save aboard stood still for 5 s, and for 24 s with 500,000.

**Cause.** The first index was not fetched, so all the entries needed each other, and were searched and admitted in one command.

**Fix.** At level 6 a search gives up after 1,024 steps, and pins the versions that let a first stage through. If those do not come in 30 s, the group is admitted whole. [The options](../budgets.md).

**Test.** `a_large_group_is_admitted_in_stages_that_its_author_had` in `tools/sim/tests/all/budgets.rs`, and the three after it.

**Cost.** Some superseded versions cross. A large unit may show 30 s later, if nobody in reach has them.
