# A conflict copy of a branch broke git at every site
Status: fixed

**How it showed.** After a commit at each of two sites, `git log --all`, `gc` and `fetch` failed.
**Cause.** The copy of `.git/refs/heads/main` had spaces in its name, which git takes for a broken reference.
**Fix.** Beneath `refs` in a directory whose name ends in `.git`, conflict names have `_` for each space. So the other site's commit shows as a
branch, which can be merged.
**Test.** `tests/defects/saves/git-broken-by-conflict-copy.sh` failed before and passes now.
**Cost.** Deriving a conflict name reads up to 16 directories above it. It has since been [extended to any `refs`](../whole-renames.md), for bare repositories. `git
status` at two sites still leaves a harmless copy of `index`.

**Review.** An independent review made a conflict under `refs/heads` of a bare repository, and deleted one side at each site. Both came
back, under names without spaces.
