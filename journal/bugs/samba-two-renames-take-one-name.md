# Two renames through Samba both took one free name
Status: fixed

**Found by** a tester of Windows workstations.
**How it showed.** Two clients renamed their reports to one name, each only if that was free. Both succeeded, and one report was gone.
**Cause.** Samba looks whether the name is free, and then makes a rename that would replace anything.
**Fix.** [If Samba has seen no target](../samba-requests.md#sambas-own-steps), the module asks for a rename that replaces nothing.
**Test.** `tests/defects/workstations/samba-two-renames-take-one-name.sh`.
