# Going back leaves a file under a conflict name
Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** `restore --at` exited 0, and the bytes of `hull` were in `hull (conflict from …)`.
- **Cause.** A file whose place was unchanged kept the name that it showed. The pinning of a copy was no change to undo either.
- **Fix.** A pin is undone like a move. A copy takes the name whenever nothing else is to have it, and otherwise stays as it is.
- **Test.** `tests/defects/commands/going-back-leaves-file-as-conflict-copy.sh`.
- **Cost.** None.
