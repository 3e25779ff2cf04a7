# A rescue left out devices and sockets in silence
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The archive lacked them, and the command exited 0.

**Cause.** `tar_header` gave nothing for them, though `import` takes devices.

**Fix.** Devices get a header. No archive can hold a socket, so it is named.

**Test.** `tests/defects/commands/rescue-passes-over-devices-and-sockets.sh`.

**Cost.** A rescue that meets a socket exits with 1.
