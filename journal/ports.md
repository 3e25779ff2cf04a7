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

## Ports from 1024 up

Whoever takes the console's port while the node is down can leave a service worker in the administrator's browser, and that reads the next key (K54).

| Option | |
|---|---|
| Refuse a high port | Stops every node that follows the last release's manual, and its monitoring too |
| The service manager holds the port | Only under systemd, and free again while its socket unit is stopped |
| A new loopback address for each key | Does not pass through `ssh -L` |
| **A new name under `localhost` for each key** | Taken. What a browser keeps belongs to an origin, and nobody knows the new one before the node holds the port. [Its two addresses](console-key.md) are both held by now, and a tunnel works |

The C library does not know such names everywhere, so a script calls `127.0.0.1`, where it keeps nothing. The test is `page-from-port-squatter-reads-next-key`, in Chromium. No other browser was tried.
A proxy or another address keeps one origin, and still needs a low port.

**The node's own port (K86) stays open.** A squatter learns nothing, and the node serves, raises an alarm and takes the port once it is free. But nobody can call it meanwhile, so one of several cannot follow its site.
Calls inside a site could go both ways over the connections that it dials, as links between sites do. That is a change to `net`'s calls, and still fails if both ends are taken.
A low port is a whole cure, and `serve --listen` moves a node to one. `init` and `join` could demand it, at the price of root for every trial.
