# `restore --since` missed a delete that was made under a slow clock
Status: fixed

**How it showed.** A vessel that was a day slow deleted two reports. Seconds later `restore --since 1h` at the office succeeded, and brought back one.

**Cause.** A site did not record when it heard of a delete, so `--since` went by the deleter's clock.

**Fix.** Each segment of the log keeps the time at which it arrived. A delete counts if it is recent by its author's clock, or arrived here since
(`Log::deletes_since`). What was done before a site was founded, or founded again, never counts as news to it.

**Test.** `tests/defects/admitted/restore-since-misses-slow-clocks-delete.sh` failed before and passes now. `restore-since-goes-by-arrival.sh` has the
variants: an old file, a delete that arrived before the time given, and sites that joined, were rebuilt or were reset later.

**Cost.** A slow clock cannot be told from a long absence, so `--since 1h` also brings back what a vessel deleted last week and reported just now.
Entries that come with another site's state have no time of arrival. Six bytes for each segment; the data format and the version of messages are raised.

**Review.** An independent review found that it held through a relay and a restart, and found three holes. At a site that had been rebuilt or reset all the log counted as news, and
a clock that went back upset the search: both are mended, and are in the second script. The third stays: if the clock of the site that *asks* has jumped ahead by a day, a day has passed
for all that it can know, and it must be given a longer time.
