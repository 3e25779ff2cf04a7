# A power cut while a node joined forked the site
Status: fixed

**How it showed.** The new node lacked confirmed saves, and they were gone once the old one was removed.
**Cause.** Entries that were committed unsynced reached a node without a vote, which a restarting voter does not ask. Their indexes were then used again.
**Fix.** Every entry is synced while the site has a node without a vote, and nodes compare what they have applied. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/power-cut-while-a-node-joins-forks-the-site.sh`. It showed the defect at 0e48e28. At 11c8d10 it held once, but only because the new node was not let in. Now that node is let in, and has every save.
**Cost.** Creating a file waits for the disk while a node is joining, or is listed and never finished.
**Review.** An independent review ran one variant, with one power cut of both nodes at once. The new node was let in and had every save. The code was not read.
