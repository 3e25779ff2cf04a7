# A newline in a name forges a line of an error
Status: fixed

**Found by** a review of [the escaping of names](escapes-in-import-report.md) (K66).
**How it showed.** `hawser status $'/tmp/no\nforged'` printed `forged` on a line of its own.
**Cause.** Errors have newlines of their own, before their hints, so all were let through.
**Fix.** An error keeps only the newlines before hints. On standard error, any that comes from an argument, from the path that it leads to, or from the working directory is spelt out, even before `hint: `.
A name that the command comes upon by itself, and repeats in its final error, could still pass for a hint. No such error is known.
**Test.** `tests/defects/admitted/name-forges-line-of-error.sh`.
**Cost.** A library's error of several lines is printed as one, [except by the lab](labs-error-prints-escaped-newlines.md).
