# Installing the release shuts out Samba's clients
Status: open

**Found by** a tester, with the new module beside a running node of 0.3.0.
**How it showed.** Installing restarts nothing, but Samba loads the new module for each new client. None can connect until the node is restarted, and `hawser status` raises no alarm. This is a regression.
**Cause.** The module's protocol has gone from 1 to 2, and each side speaks only its own.
**Fix.** None has been tried. The module could speak both. The changelog has no step for it either.
**Test.** `tests/defects/runbooks/installing-the-release-shuts-out-samba-clients.sh`, which is expected to fail.
