# A damaged old version blocks `wait` behind a pause
Status: fixed

**Found by** an independent test of the fleet's commands.

**How it showed.** `wait` waited for the repair of a deleted file for as long as the link was paused.

**Cause.** Damage to history counted as damage to a file in the tree.

**Fix.** The two are told apart. Retirement still minds both.

**Test.** `tests/defects/members/damaged-old-version-blocks-wait-behind-pause.sh`.

**Cost.** `wait` no longer mends old versions on its way.
