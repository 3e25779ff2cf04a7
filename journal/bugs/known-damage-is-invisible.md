# Known damage showed in nothing that can be monitored
Status: fixed

**How it showed.** A file gave `EIO`, while `status`, `/health` and `/metrics` were those of a sound site.
**Cause.** Damage was reported only by `verify`.
**Fix.** It raises the alarm `damaged-files` until it is repaired, and `status PATH` says `damaged`.
**Test.** `tests/defects/wrong-answers/known-damage-is-invisible.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `upkeep::known_damage_raises_an_alarm_until_it_is_repaired`. It now demands a metric above 0, since a sound site has the same names.
**Cost.** None known.
**Review.** An independent review found the changed script as strict: every old demand remains.
