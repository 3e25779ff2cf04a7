# A mirror closes another site's conflict copy
Status: open

Found by an independent test of the fixes to the commands. A file is edited at the source and moved out of a closed folder, while another site saves it. That site's copy gets mode 600. No bytes are lost, and its owner can `chmod` it.

Cause: `close_for_move` logs a mode for the time being, which narrows the concurrent version too. The later opening does not reach it.

It is a regression of f597c1c2, which stays because the leak that it fixed was worse. Not tried yet: save the new bytes before the move, so that a file needs no closing. The move must then wait until that save has succeeded.

Test: `tests/defects/commands/mirror-closes-another-sites-conflict-copy.sh`.
