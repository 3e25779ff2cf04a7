# A restored site that can reach no other honours a used token
Status: fixed

**How it showed.** It was left by the fix of [restored-site-honours-used-token](restored-site-honours-used-token.md).
**Cause.** The use is only in the other sites' logs, and a restore looks like any restart.
**Fix.** A token names the start of its site that it was issued in, and is void after the whole site has restarted, since that may have been a restore. Asking the other
sites would not do: the only one that knows may be the vessel that used it. A restart of some nodes, or a change of leader, voids nothing.
**Test.** `tests/defects/admitted/cut-off-restored-site-honours-used-token.sh` showed it before, and holds now. `a_token_works_once_across_nodes_and_restarts_and_not_after_it_expires`
required the very behaviour, an unused token honoured by a site that has restarted and hears no other, and now requires its refusal.
**Cost.** After a restart of the inviting site's only node, or of its majority, ask for a new token. `invite` to another site needs a majority. Tokens are a few bytes longer.
**Review.** Run with a site of three nodes, and with one more restart after the restore. The token was refused. A machine that is put back with its memory was not tried.
