# A save under another spelling undoes another site's move
Status: open

An independent test of the mount, SQLite and Samba found it. The likely cause is that the new file gives its spelling to the version's place, which the rules take for a move. No fix has been tried.

Test: `tests/defects/clients/save-under-other-spelling-undoes-move.sh`.
