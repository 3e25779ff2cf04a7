# A site that was restored while cut off brought an old name back
Status: open

**How it showed.** In [the audit's](../audit.md#the-last-check) `--backups --seed 5028` at c42eb283. After a busy backup had been restored at a site that was cut off, every tree had one file more than before, under a name that it had given up. Nothing was lost.
In [the checker's](../promise-checker.md#the-last-check) seed 3100000015, with a retention of 0 s, such a repeat was an old version in `Recovered/`.
**Cause.** Not traced. By its story the site repeated a draft that its backup had caught, as [the manual](../../docs/runbooks/old-disk.md#changes-that-a-backup-has-caught) admits. [Its relatives](restored-site-repeats-renamed-file.md) are fixed.
**Test.** None.
