# Who may speak for a site

## The problem

Four needs pull against each other.

1. A vessel at sea must be able to add or replace a node, so it must be able to certify one.
2. It must not be able to certify a node of any other site.
3. The primary must be able to invite a node to any site, even one that is not reachable just then.
4. A vessel's clock may be wrong by days or decades.

Nothing here was measured. The choices come from working through these cases, and each has a test.

## Options

**One authority, copied to every node.** Meets 1 and 3, and fails 2.

**One authority, at the primary only.** Meets 2 and 3, and fails 1.

**An authority for each site, with keys made at that site.** X.509 name constraints give 2, and webpki enforces them, so
we write no chain checking. This was the first plan. It fails 3 in a quiet way: the primary can certify the new node, but
cannot give it the site's log key, so the node needs a second step that fetches the key from a neighbour. And a site
that loses its only disk loses its identity.

That second step showed that the secrecy was imaginary. The primary could always certify a node of its own making, and
have it fetch the key.

**An authority for each site, derived from the fleet's secret and the site's name.** Chosen. It gives the primary no power
that it lacked, and removes the second step. A wiped vessel comes back as itself. The primary keeps no record of keys, so
a primary restored from a backup has none to forget.

The cost, as we first saw it: a name has one key for ever, so revoking a stolen node would mean retiring its site. A generation number in the
derivation removed that ([succession.md](succession.md)).

## Tokens

A token could be stored by the node that issued it. That is one-time, but it dies with that node. Instead the token is
sealed with a key that all of the site's nodes have, so issuing one writes nothing and needs no majority. Redeeming one
claims its id in the site log first, so two joins that race at two nodes cannot both win. If the reply is lost, the token
is spent and the administrator asks for another.

## Clocks

Certificates that expire would need renewal, and a vessel can be away for longer than any sensible lifetime. A date far
in the past is not enough either, since a machine with a flat battery wakes in 1970. So rustls is given a clock that
always says 2001. A token's expiry is judged by the inviting site alone.
