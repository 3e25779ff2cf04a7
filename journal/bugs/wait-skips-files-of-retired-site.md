# `hawser wait` did not wait for the files of a retired site
Status: fixed

**How it showed.** It succeeded on a vessel that lacked a committed survey, because the office that saved it had been retired.
**Cause.** It waited only for versions whose author was a member.
**Fix.** Without `--site` it waits for what retired sites saved too. With `--site`, those of their versions that the primary holds count as the
primary's.
**Test.** `tests/defects/fleet/wait-skips-files-of-retired-site.sh` failed before and passes now.
**Cost.** A wait now lasts until a retired site's lost saves have been given up, which takes every member's word.
