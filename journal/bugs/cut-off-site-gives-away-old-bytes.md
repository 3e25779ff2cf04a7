# A site that has not heard of an overwrite can give the old bytes away until it does
Status: tried and failed

**How it showed.** Kari cleaned her private file ashore. Then root gave it to Ola on a vessel that was cut off, and he read the old bytes there.
**Cause.** The vessel shows the last version that it knows, and whoever has the right to share that does so.
**Fix.** [The old version is withheld](late-chown-opens-old-bytes.md) as soon as a site hears of the save, in the mount and in the history. Before that it is readable.
No rule can close that gap. The vessel's disks and messages are the same whether or not Kari has saved, so it must act alike in both cases. It would have to refuse every `chown`, `chmod`, `setfacl` and move that lets somebody in,
or refuse those people the file, until it had heard from all other sites. One vessel at sea would then stop all sharing in the fleet, which breaks the promise that a site works on alone.
[A tester has accepted that argument](../verdicts.md#trust-and-what-no-system-can-do), so it stands under [the limits](../../docs/limits.md#news-that-has-not-arrived).
**Test.** `tests/defects/access/cut-off-site-gives-away-old-bytes.sh` demands that the gap ends when the vessel hears.
**Cost.** Open a file up at the site where it was cleaned, or run `hawser wait` first.
