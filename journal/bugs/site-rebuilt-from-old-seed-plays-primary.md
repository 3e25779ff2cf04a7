# A site that is rebuilt from its own old seed takes itself for the primary
Status: fixed

**Found by** an independent test of the primary and the members.

**How it showed.** After a takeover, the former primary joined with `--rebuild --seed` and started without a link. It called a new file `committed`.

**Cause.** The planted rows kept the seed's tenure, which names that site.

**Fix.** They learn the tenure of the admission, as a site without a seed does.

**Test.** `tests/defects/members/site-rebuilt-from-old-seed-plays-primary.sh`.

**Cost.** None.
