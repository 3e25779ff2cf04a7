# Stopping Samba sends half a save to every site
Status: open

An independent test of the mount, SQLite and Samba found it. An `smbd` that ends closes its client's files, which passes for the client's own close. No fix has been tried.

Test: `tests/defects/clients/stopping-samba-publishes-half-a-save.sh`.
