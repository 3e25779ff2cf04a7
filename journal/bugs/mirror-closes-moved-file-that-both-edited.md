# A mirror closes a moved file that both sides have edited
Status: fixed

Found by an independent test of the fixes to the commands. The tree's version kept the name, with mode 600, and no conflict was listed. It was a regression of f597c1c2.

Cause: `merge_file` took the closing for the move for other readers, and never opened the file again.

Fix: a file that was saved in the tree is not closed for a move, unless the source has changed its rights. That version stays readable after the pass anyway. It costs nothing.

Test: `tests/defects/commands/mirror-closes-moved-file-that-both-edited.sh`.
