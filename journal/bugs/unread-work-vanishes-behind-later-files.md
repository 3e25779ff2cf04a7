# Unread work vanishes once a hundred later files have had its name
Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** `unread` called an empty list complete, and `restore --version` knew no such version.
- **Cause.** Both searched the list that `history` prints, which stops at 100 earlier holders of a name.
- **Fix.** Only the printed list is cut. `Spot::versions` goes through all holders.
- **Test.** `tests/defects/operator/unread-work-vanishes-behind-later-files.sh`.
- **Cost.** A search by id reads more rows.
