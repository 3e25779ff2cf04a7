# A returning primary shortens the default retention
Status: fixed

Found by an independent test of the fixes to the commands. A replaced primary's late setting dropped history that the new primary, which had set nothing, promised for 30 days.

Cause: `Charter::retention` took no setting for shorter than any.

Fix: from a takeover on, the default counts as a setting. It must not before: an upgrade from format 2 gives the fleet's period as the first primary's, after a handover. To shorten the period, set it again at the new primary.

Test: `tests/defects/commands/returning-primary-shortens-default-retention.sh`.
