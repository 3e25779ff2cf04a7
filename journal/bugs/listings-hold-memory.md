# Open directories took the node's memory without bound
Status: fixed

**How it showed.** A user opened one directory of 10,000 long names 500 times.
**Cause.** Each open directory kept its own whole listing.
**Fix.** Each user has an allowance. See [the full disk](../full-disk.md).
**Test.** `tests/defects/wrong-answers/listings-hold-memory.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `limits::listings_and_locks_are_refused_to_the_user_who_has_too_many_and_to_no_other`.
**Cost.** A user who holds too many listings is refused more.
**Review.** Run with the directory changed before each open, and each listing sought in and rewound. The node grew by 332 MiB, within the script's bound. Many users at once were not tried.
