# Giving up a lock did not save what was stored through a mapping
Status: fixed

**How it showed.** The lock's next holder, on another node, read the old count.
**Cause.** The kernel writes such pages back only when asked to, and an unlock did not ask.
**Fix.** On a site of several nodes, an unlock first has the kernel write back the pages of a file that may be mapped.
**Test.** `tests/defects/admitted/unlock-skips-mapped-pages.sh`, which failed before and passes now.
**Cost.** Those pages are dropped, and read again at the next use.
**Review.** An independent review had three nodes count to 300 through mappings, under `lockf` and with no `msync`. No count was lost.
