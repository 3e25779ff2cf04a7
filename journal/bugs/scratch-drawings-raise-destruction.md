# Hundreds of short-lived scratch drawings raise a false `destruction` alarm
Status: open

**Found by** an independent test of the history.
**How it showed.** A converter makes a scratch drawing and removes it at once, 900 times. Nothing that was there before is touched. `destruction` is raised. In the control the scratch files end in .tmp.
**Cause.** crates/tree/src/local/last_save.rs logs a delete for each, and the alarm counts these like any other.
**Fix.** None has been tried.
**Test.** `tests/defects/commands/scratch-drawings-raise-destruction.sh`, which is expected to fail.
