# `reset` emptied the primary's only node after a handover
Status: fixed

**How it showed.** A committed file was gone from every site.
**Cause.** `reset` went by the primary of the day when the node joined.
**Fix.** A running node keeps the primary and its heir in the file `neighbours`, and `reset` goes by that. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/reset-empties-primary-after-handover.sh`. It showed the defect before, and holds now.
**Cost.** `reset` refuses when that file is missing or damaged.

**Review.** An independent review put the new primary's disk back from before the handover, and reset it. It refilled from the former primary, and
nothing that had reached that site was lost.
