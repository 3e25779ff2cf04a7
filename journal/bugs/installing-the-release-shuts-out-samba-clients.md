# Installing the release shuts out Samba's clients
Status: fixed

**Found by** a tester, with the new module beside a running node of 0.3.0.
**How it showed.** Installing restarts nothing, but Samba loads the new module for each new client. None can connect until the node is restarted, and `hawser status` raises no alarm. This is a regression.
**Cause.** The module's protocol has gone from 1 to 2, and each side speaks only its own.
**Fix.** If the node hangs up on its greeting, the module greets in protocol 1, and leaves out the two requests that this lacks.
**Test.** `tests/defects/runbooks/installing-the-release-shuts-out-samba-clients.sh`.
**Cost.** The old node logs one warning for each client. Clients that are connected through the old module while the node is upgraded still need Samba's restart, as the changelog says.
