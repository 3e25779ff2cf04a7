# Going back removes a file that was saved before a stop
Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** A file was saved and its node killed. `restore --at`, for a time at which the node was down, removed the file.
- **Cause.** A draft was dated when it was sealed, which is after the next start.
- **Fix.** At a cold start each draft takes the time of its last change, however long ago that was.
- **Test.** `tests/defects/commands/going-back-undoes-save-from-before-a-stop.sh`.
- **Cost.** Reading the log by time also decodes the segments that have arrived since that time.
