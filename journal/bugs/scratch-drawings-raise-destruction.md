# Hundreds of short-lived scratch drawings raise a false `destruction` alarm
Status: fixed

**Found by** an independent test of the history.
**How it showed.** A converter makes a scratch drawing and removes it at once, 900 times. Nothing that was there before is touched. `destruction` is raised. In the control the scratch files end in .tmp.
**Cause.** crates/tree/src/local/last_save.rs logs a delete for each, and the alarm counts these like any other.
**Fix.** A *fleeting* file (`is_fleeting` in `tree/src/history/mod.rs`) is one that went within 2 s of its save, and before it was logged. The alarm does not take it for work.
**Test.** `tests/defects/commands/scratch-drawings-raise-destruction.sh`.
**Cost.** None.
