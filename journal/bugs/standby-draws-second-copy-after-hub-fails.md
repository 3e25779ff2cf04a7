# After a vessel's hub failed, its standby drew a second copy of the backlog
Status: fixed

**Found by** CI: `hubs::a_vessel_goes_on_where_it_was_when_one_hub_after_another_fails` sent 8.59 MB for 5 MB of work, where it allows 8.5.
**How it showed.** Of 96 runs under load, most sent 6.0 to 6.8 MB, 18 sent over 7.0, and 8 failed. In most of those the standby had drawn 2.4 MB beside the new hub.
**Cause.** Two things. The new hub left its jobs for small files with their old source and rank, so it could not keep the standby's asks waiting, and said that it lacked the files.
And the standby then counted the hub as tried, and turned to the vessel as soon as it had a link.
**Wrong guess.** That the large file crossed twice, and that forgetting the hub's "lack" would do. With only that, 2 runs of 21 still failed. A log of each choice of source showed the large file on its right way.
**Fix.** When an author has a new hub, every job for its files goes where the new plan says, and that hub no longer counts as tried. The hub acts on the plan before it tells others.
**Test.** Two in `crates/wan/src/fetch/tests/relaying.rs`. The fleet test is unchanged. Under load, 52 runs of it up to that check sent 5.9 to 6.9 MB.
