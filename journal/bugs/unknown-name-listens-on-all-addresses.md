# A node whose name is unknown, or means loopback, listens on all addresses
Status: fixed

**Found by** a reading of the manual (K67).
**How it showed.** With `127.0.1.1 NAME` in `/etc/hosts`, or with no answer for the name, the port was open on every network of the machine.
**Cause.** A node could not run without a port, so it took all addresses when it knew none.
**Fix.** For a name that means loopback it asks the name server, by the name with a dot at its end. Until it knows an address it runs without a port, raises `not-listening`, and keeps trying (crates/net/src/bind.rs).
**Test.** `tests/defects/field/unknown-name-listens-on-all-addresses.sh`.
**Cost.** Availability: a node whose name means loopback, and is in no name server, can no longer be called until it is given a number. The changelog has the step. A link that is opened before the port uses TCP.
