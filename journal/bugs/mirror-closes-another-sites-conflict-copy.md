# A mirror closes another site's conflict copy
Status: fixed

Found by an independent test of the fixes to the commands. A file is edited at the source and moved out of a closed folder, while another site saves it. That site's copy gets mode 600. No bytes are lost, and its owner can `chmod` it.

Cause: `close_for_move` logged a mode for the time being, which narrowed the concurrent version too. The later opening did not reach it. It was a regression of f597c1c2.

Fix: the new bytes and the move are one command, so the file needs no closing. To save first and move later would show new secrets to the old folder's people. A file is still closed if
the source's cannot be read, or if its rights or bytes have been changed in the tree too and rights are in dispute.

Test: `tests/defects/commands/mirror-closes-another-sites-conflict-copy.sh`. `mirror-moves-secrets-into-the-open.sh` guards the leak. No cost is known.
