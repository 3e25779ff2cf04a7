# The console's key, and who else can hold its port

**The problem.** The key was made once and kept in a file, and an open tab sends it every two seconds. A script showed an ordinary user taking the port during
a restart, reading the key from the tab's next request, and listing a 0700 directory with it afterwards. Holding the port also made `serve` exit. We had
thought about who can connect to the port, and not about who can listen on it.

| Option | Verdict |
|---|---|
| Keep the key, and have the tab sign each request | Stops the overhearing, but needs nonces, and the browser's cryptography is missing on plain HTTP away from loopback. Scripts would lose `curl`. |
| TLS with the fleet's authority | Every administrator would click through a warning, and then through the squatter's. |
| A name for each start, as `RANDOM.localhost` | A new origin sheds whatever a squatter left in the browser. But the name resolves to two addresses, and not in every browser or tunnel. |
| **A key for each time that the node holds the port** | Whoever gets the port gets it after the key has died. Chosen. It costs a new sign-in after each restart, and scripts must ask `hawser console` each time. |

None of these was measured: the choice rests on the reasoning above. The chosen one needed four more things to hold.

- The key is made only after the port is bound, and comes over the control socket. From a file, `hawser console` would send the administrator to the squatter's page after a crash.
- Strangers' connections end with the listener. They used to outlive it while the node unmounted, so a squatter could have opened one beforehand, and sent the overheard key down it.
- `localhost` is also `::1`, which `ssh -L 7480:localhost:7480`, our own recipe, may try first. A user listening there would get the *live* key. So the node binds that address too, without listening.
- A port that is taken is an alarm, and is tried again each second. The mount does not wait for it.

**What a squatter can still do.** A tab that is already open loads no more code and shows only text, so they can feed it false figures and no more. A page that is *loaded* from them
can install a service worker or stay in the cache, and read a later key. Nothing that the node sends comes early enough to undo that. The cure is a port under 1024, so the port is
now bound before `--user` gives up root, and the documents recommend one.

## Open

- The node's own port (`--listen`) can be taken in the same way. That gains the user nothing, but [no other node can call this one](bugs/local-user-keeps-node-from-starting.md) meanwhile.
