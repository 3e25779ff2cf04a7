# A folder of 100,000 files cannot be listed through Samba
Status: fixed

**How it showed.** `smbclient` gave up after 20 s.
**Cause.** Samba examined tens of thousands of files, at eight requests each, before its first answer.
**Fix.** [Smaller answers, and cheaper requests](../loans.md#samba).
**Test.** `tests/defects/load/smb-big-directory.sh` failed before, and passes.
**Cost.** The setting holds for the server's other shares too. The listing still takes five times as long as on a plain disk, or more.
