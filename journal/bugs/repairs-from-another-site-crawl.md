# Repairs from another site stopped after the first thousand
Status: fixed

**How it showed.** Of 10,000 damaged files a thousand were repaired, and then the link idled.

**Cause.** A repair that found no room among the jobs counted as one that no peer could supply.

**Fix.** Those wait in a queue, and each starts as another ends.

**Test.** `tests/defects/bytes/repairs-from-another-site-crawl.sh` failed before, and passes now.

**Cost.** None known.
