# A restored site brings a deleted private file back into a folder that has been opened since
Status: open

**How it showed.** In the audit's seed 722, after a busy backup of superseded nodes was restored. The file's mode was 644, and only its folder had kept others out.
**Cause.** By the story: the site [seals a draft a second time](restored-site-repeats-unheard-draft.md), and the new file is not closed although its folder was private when it was saved.
**Fix.** None has been tried.
**Test.** `tests/defects/audited/repeated-draft-opens-private-file.sh`, which is expected to fail.
**Cost.** None.
