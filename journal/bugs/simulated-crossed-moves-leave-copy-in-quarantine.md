# Four crossed moves leave a conflict copy in the quarantine that the reference does not expect
Status: open

**How it showed.** Simulator seed 650000799, `Reference`. Four sites move a folder, or the one inside it, into private folders at once.
**Cause.** Not traced. The history has no fault in it, and the reference may be the one that is wrong.
**Test.** `tests/defects/record/simulated-crossed-moves-leave-copy-in-quarantine.sh`, which is expected to fail.
