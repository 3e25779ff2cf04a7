# The last contact was minutes early after a restart
Status: fixed

**Found by** an independent test of the console in a browser (C5).

**How it showed.** Two sites were connected for eight minutes and stopped. One then gave the start of that time as their last contact.

**Cause.** It was written only when a link came or went, or every ten minutes.

**Fix.** It is written every ten seconds.

**Test.** `tests/defects/console/last-contact-is-early-after-restart.sh`.

**Cost.** One small synced write every ten seconds while a link is up.
