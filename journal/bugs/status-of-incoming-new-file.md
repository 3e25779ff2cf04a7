# `status` said that an incoming new file did not exist
Status: fixed

**How it showed.** It answered "no such file or directory", where the documents promise `incoming`.
**Cause.** It looked only at what the site shows.
**Fix.** It also looks at what is on its way.
**Test.** `tests/defects/wrong-answers/status-of-incoming-new-file.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `content::a_new_file_is_incoming_before_it_is_shown_to_those_who_could_find_it`.
**Cost.** None known.
**Review.** Run on a slow link, with incoming files in new, nested, closed and unlistable directories, and ones that were moved or deleted on the way. Each answer was right.
Another user could not tell an incoming file in a closed directory from a missing one, by `status` or by `fetch`.
