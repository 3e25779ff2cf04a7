# Who may reach the console, and how the service gets a low port

## The console (K59)

`--http 0.0.0.0:7480`, which Prometheus needs, also offered the console. Its key then crossed the network in the clear.

| Option | |
|---|---|
| Refuse any address but loopback | Breaks monitoring, which shares the port |
| TLS in the node | Browsers do not know the fleet's authority |
| **Choose the routes by where a connection comes from** | Taken. Another machine gets the monitoring pages, and 403 for the rest. No page loads there, so no browser sends the key |

A script that sends the key from elsewhere still exposes it, and learns that from the 403. A container's published port counts as another machine.

Ends K59. The test is `console-takes-its-key-in-the-clear`.

## Ports under 1024

The unit lacked `CAP_NET_BIND_SERVICE`, and the node binds its own port only after it has given up root.

| Option | |
|---|---|
| Leave the node that capability | A lasting right, against docs/security.md |
| Bind before giving up root | Root would read the data directory and name servers' answers. A node whose name server is down binds much later |
| Socket activation | The address would be kept in two places, and it works only under systemd |
| Ask the gate | Its pipe carries no descriptors, and the service would last as long as the node |
| **A process that only binds** | Taken: `net/src/low_ports.rs`. One capability and one port, and it ends once the node listens |

Ends `service-cannot-use-low-ports`. The advice for K54 and K86 can now be followed under the package, but **both stay open** for ports from 1024 up.
The examples still use 7480 and 7400. A port that systemd holds is free while its socket unit is stopped, so low defaults look like the better cure.

The binder has run with the unit's user and capabilities, but not under systemd's filter of system calls.
