# A reader on another node follows a file back into its closed folder
Status: open

**Found by** a tester of the clients and connectors.
**How it showed.** Kari opened a letter in her closed folder, and another site's move then took it into the open. Ola opened it on a second node of her site. Her save took the file back, and he read that save through his handle. In 0.3.0 he reads it too.
**Cause.** From reading: only the writer's node knows the guards that her save will bring, so only that refuses him (`is_due_back`). A handle on another node goes on following the file.
**Test.** `tests/defects/desks/other-nodes-reader-follows-file-into-closed-folder.sh`, which is expected to fail.
