# A stale client's overwrite left a copy without streams
Status: fixed

**Found by** a tester.
**How it showed.** The other site's version stayed as a copy, without its stream.
**Cause.** Samba removes the streams at an open that overwrites, and that was saved at once. The copy was made later, of what was left.
**Fix.** The removals are [staged until the bytes are saved](../samba-module.md#streams), as for [dropped-overwrite-loses-streams](dropped-overwrite-loses-streams.md).
**Test.** `tests/defects/reported/stale-overwrite-strips-unseen-versions-streams.sh`, and `streams-go-unseen-at-two-sites`.
