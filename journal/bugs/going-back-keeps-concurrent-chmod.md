# Going back puts private bytes under a mode that was opened later
Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** One site opened a file up while another saved a cleaned version. After `restore --at`, anybody could read the old bytes.
- **Cause.** Changes were undone by timestamp, which is not the order in which they were applied. Undoing a save also brought back its base's last attributes, with the `chmod` that had just been undone.
- **Fix.** They are undone in the reverse of the commit order. What has been undone of a version's attributes stays undone when a later save is.
- **Test.** `tests/defects/commands/going-back-keeps-concurrent-chmod.sh`.
- **Cost.** `log` and `restore --at` also read the commits.
