# A document's name is empty for a moment at other sites, after its writer's site was killed
Status: open

**How it showed.** Twice in [the audit](../audit.md#the-last-check) at c42eb283: `--metered --seed 5039` and `--rarer --seed 5020`. Nothing was lost.
A writer saved twice in a row, each time by renaming the document to its backup's name. Its whole site was killed within 0.1 s, and it saved again just after the restart.
When those saves reached another site, reads there got `ENOENT`. In 5039 the name was back a second later at the most.
**Cause.** Not traced. No save had been cut short, so the first rename of one seems to have been shown before the file that replaced it. It is not known whether this is a regression.
The checker's seeds 3100000023 and 2900000011 showed a conflict copy of `plan.bak`, also after a kill at the writer's site. They may be kin.
**Test.** None. It has not been shown at will.
