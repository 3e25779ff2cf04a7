# If two copies of a site run, and reach the primary only through a third, `wait` lets one go that alone has a deleted file
Status: fixed

**Found by** an independent test of the fleet's membership.
**How it showed.** Two copies of a vessel run, and Oslo raises `site-runs-twice`. The vessel has no link to the primary. One copy alone has a survey that was deleted by mistake. `hawser wait` exits 0 there, it is switched off for good, and the survey cannot be restored. In the control the vessel also reaches the primary.
**Cause,** by reading. `witnesses_of_twin` (crates/wan/src/wait/holders.rs): a site that is not the primary asks only the primary, which has seen neither copy.
**Fix.** A wait asks every site that it waits for whether it sees two copies. Those must answer it in any case. Asking only the neighbours would be cheaper, but links come and go as the copies take turns.
**Test.** `tests/defects/members/twin-behind-third-site-leaves-deleted-file.sh`.
**Cost.** One more question to each site in a wait. For 5 s after a cold start of the primary, a wait at any site may be held up.
