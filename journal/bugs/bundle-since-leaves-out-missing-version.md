# A bundle made with `--since` did not bring a missing version
Status: fixed

**Found by** an independent test of the fleet's membership.

**How it showed.** Export and apply exited 0, and the version stayed missing.

**Cause.** A site's acknowledgement and its `complete_csn` pass over missing versions, and the exporter took all bytes up to there to have arrived.

**Fix.** For a site that cannot be asked, a bundle also has what the primary is not known to hold, and versions that were missing and have been found since.
Holding `complete_csn` back was the other option. It would not mend an export that goes by the acknowledgement, and one version that is lost for good would hold it for ever.

**Test.** `tests/defects/members/bundle-since-leaves-out-missing-version.sh`.

**Cost.** Such a bundle may repeat bytes that have arrived without the exporter's knowing.
