# The output of `samba-failover` failed `keepalived --config-test`
Status: fixed

**Found by** a tester who followed the manual.
**How it showed.** The test said "SECURITY VIOLATION", and exited with 6.
**Cause.** The file had scripts, and no `enable_script_security`.
**Fix.** It has that now. keepalived then skips a script that others than root can replace, so the command refuses to name such a program.
**Test.** `tests/defects/public/failover-config-fails-keepaliveds-test.sh`, which failed without the fix.
