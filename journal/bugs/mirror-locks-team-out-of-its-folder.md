# A mirror locks a team out of its folder
Status: fixed

Found by an independent test of the fixes to the commands. One person left an access list and another joined it. All were refused for as long as a database was open at the source. It was a regression of f597c1c2.

Cause: between two lists, `no_wider_than` admits only the owner.

Fix: meanwhile the folder has the entries that both lists share, if that surely gives nobody more than either does. It is still closed if its owner or its Windows list has changed, since those cannot be compared.

Test: `tests/defects/commands/mirror-locks-team-out-of-its-folder.sh`.
