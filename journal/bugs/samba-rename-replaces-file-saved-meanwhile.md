# A rename through Samba replaced a file that was made meanwhile
Status: fixed

**Found by** a tester of Windows workstations.
**How it showed.** A job made a file exclusively while a client's rename to that name was saving its bytes. Both succeeded, and the job's file was gone.
**Cause.** Samba looks whether the name is free, and then makes a rename that would replace anything.
**Fix.** [If Samba has seen no target](../samba-requests.md#sambas-own-steps), the module asks for a rename that replaces nothing.
**Test.** `tests/defects/workstations/samba-rename-replaces-file-saved-meanwhile.sh`.
**Cost.** A rename that may replace fails too, if its target appears in that moment.
