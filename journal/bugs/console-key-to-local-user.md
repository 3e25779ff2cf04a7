# A local user could take the console's key
Status: fixed

**How it showed.** The user took the port during a restart, read the key from an open tab's next request, and used it afterwards.
**Cause.** The key never changed.
**Fix.** Each time that the node holds the port has [its own key](../console-key.md).
**Test.** `tests/defects/wrong-answers/console-key-to-local-user.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `console::whoever_takes_the_port_gains_no_key_and_stops_no_node`.
**Cost.** A new sign-in after each restart.
**Review.** Only read: the key's life, the other loopback address, and strangers' connections across a loss of the port. Nothing was found.
