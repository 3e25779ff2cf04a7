# If two copies of a site run, and reach the primary only through a third, `wait` lets one go that alone has a deleted file
Status: open

**Found by** an independent test of the fleet's membership.
**How it showed.** Two copies of a vessel run, and Oslo raises `site-runs-twice`. The vessel has no link to the primary. One copy alone has a survey that was deleted by mistake. `hawser wait` exits 0 there, it is switched off for good, and the survey cannot be restored. In the control the vessel also reaches the primary.
**Cause,** by reading. `witnesses_of_twin` (crates/wan/src/wait/holders.rs): a site that is not the primary asks only the primary, which has seen neither copy.
**Fix.** None has been tried.
**Test.** `tests/defects/members/twin-behind-third-site-leaves-deleted-file.sh`, which is expected to fail.
