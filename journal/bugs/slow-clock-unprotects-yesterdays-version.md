# A clock that falls back lets yesterday's version give way
Status: fixed

Found by an independent test of a site's nodes. After the clock had fallen back by years, a user's writes took a version of hers that was over a day old.

**Cause.** Whether a version was new went by the wall clock alone, and a negative age counted as under a day.

**Fix.** It is not new if it is dated in the future, was here before the clock went back, or has been here for a day of running time. The last two are forgotten at a restart, so a clock that is then behind by some hours, but not behind the version's dates, goes unnoticed.

**Tests.** `site/slow-clock-unprotects-yesterdays-version`, and `a_version_is_new_only_if_the_clock_has_not_gone_back`.

**Cost.** After a clock is set back by over ten minutes, the versions until then keep their room for the whole week.
