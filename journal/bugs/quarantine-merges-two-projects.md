# Two closed projects' folders of one name merge in `Quarantine/`
Status: fixed

**Found by** an independent test of a firm's daily work.
**How it showed.** Kari works for two clients, whose projects are closed to each other's staff. Each has a folder `bid` that she has made. While the link is down she moves each into a private folder of its project, and so does a colleague of that project on the vessel. Both folders rightly go to Quarantine/. There they have one name, owner and mode, so they show as ONE directory with both clients' files, and nothing says which file is whose. Root redoes Ola's move. Ola now has the other client's prices, and that project has none.
**Cause,** by reading. a directory keeps its name in Quarantine/ (rules/src/apply.rs; from reading), where like directories merge as anywhere else, although it was the directories above that kept them apart. tree/src/local/resolution.rs, View::plan, then renames the merged whole.
**Fix.** Nothing merges directly in `Quarantine/`. The second of two namesakes shows under a conflict name.
**Test.** `tests/defects/firm/quarantine-merges-two-projects.sh`.
**Cost.** A folder that two sites had made, and that showed as one, shows there as two. `.hawser/past` still shows the namesakes as one, to root alone.
