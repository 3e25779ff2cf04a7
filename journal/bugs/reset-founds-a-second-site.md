# `reset` founded a second site on a guess
Status: fixed

**How it showed.** The first node of three came back from `reset` alone, and had its neighbours' unsent save deleted.
**Cause.** With the file `neighbours` damaged, `reset` went by what the node was told when it was made.
**Fix.** Without that file `reset` refuses. If the file is old, the node hears its neighbours before it founds anything, and failing that the fleet refuses it. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/reset-founds-a-second-site.sh`. It showed the defect before, and holds now. In Rust: `founding::a_disk_from_when_its_site_had_one_node_is_refused_and_once_reset_joins_the_others`.
**Cost.** See [the costs](../foundings.md#what-it-costs).
**Review.** An independent review ran one variant, with `neighbours` empty. The reset was refused. An old `neighbours` was not tried, and the code was not read.
