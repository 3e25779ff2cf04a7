# A superseded primary calls an undelivered save committed
Status: fixed

**Found by** an independent test of the service.

**How it showed.** An old disk knew that it was superseded, and said so in its alarm. Yet `status FILE` said `committed`, `wait` exited 0, and `/ready` gave 200 with no mount.

**Cause.** Only the alarm asked whether the nodes were superseded.

**Fix.** A view knows that, so a superseded primary calls nothing committed in `status`, the console, the mount's attributes or `site unsent`. `wait` does not return on superseded nodes, and says why. `/ready` fails once the node has unmounted.

**Test.** `tests/defects/service/superseded-primary-says-committed.sh`.

**Cost.** `site rescue` at a superseded primary takes all that is in its log.
