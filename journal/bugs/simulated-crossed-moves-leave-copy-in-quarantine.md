# Four crossed moves left a conflict copy in the quarantine that the reference did not expect
Status: fixed

**How it showed.** Simulator seed 650000799, `Reference`. Four sites move a folder, or the one inside it, into private folders at once. Both end in `Quarantine/` under one name.
**Cause.** The reference was wrong. Since c2256cb5 namesakes stay apart in `Quarantine/`, and the reference still merged them.
**Fix.** The reference got that rule in 464a5e52, which was merged just after the seed was listed. A first reading looked only at the rules for moves and guards, and found no difference.
**Test.** `tests/defects/record/simulated-crossed-moves-leave-copy-in-quarantine.sh`.
