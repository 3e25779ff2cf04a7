# Three ordinary saves crashed every node of a site, for good
Status: fixed

**How it showed.** After an edit conflict a user saved to the copy, to the file, and from the program that had lost. Every node overflowed its stack, again at each start.
**Cause.** Sealing that draft recursed for ever, while the site log was applied.
**Fix.** The recursion is gone, and a command that fails is now [contained](../poison-commands.md).
**Test.** `tests/defects/wrong-answers/conflict-saves-abort-site.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `poison::a_call_that_meets_a_bug_fails_alone`. The script now also demands that no command fails and that the last save leaves the site, since containment would hide the abort.
**Cost.** Commands are executed on a thread of their own, and release builds unwind.
**Review.** An independent review found the changed script as strict: every old demand remains.
