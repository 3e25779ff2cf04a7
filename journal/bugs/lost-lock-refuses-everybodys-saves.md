# One program's lost lock failed everybody's saves of that file
Status: fixed

**How it showed.** The owner could not save while another user's viewer stayed open.
**Cause.** A save was fenced by all the node's locks on its file, whoever had written.
**Fix.** A save is refused only if one of its writers has lost a lock. See [A lost lock stops a program](../locks.md#a-lost-lock-stops-a-program).
**Test.** `tests/defects/locks/lost-lock-refuses-everybodys-saves.sh`, which failed before and passes now. In Rust: `lost_locks::a_lost_lock_stops_its_program_and_its_children_everywhere_and_nobody_else_until_it_is_given_up`.
**Cost.** Writes of two programs that were staged together before the loss are thrown away together, and both are told.
**Review.** An independent review ran one variant, with a POSIX lock that another program of the saving user holds. The owner could save.
