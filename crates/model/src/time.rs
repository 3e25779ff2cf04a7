//! Wall-clock time. It is shown to people and stored as modification times, and orders nothing.

use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

const NANOS_PER_SECOND: i128 = 1_000_000_000;

/// Nanoseconds since 1970, wide enough for any `timespec`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub i128);

impl Time {
    /// From the two halves of a `timespec`.
    pub fn from_parts(seconds: i64, nanos: u32) -> Self {
        Self(i128::from(seconds) * NANOS_PER_SECOND + i128::from(nanos))
    }

    /// The two halves of a `timespec`, saturating.
    pub fn parts(self) -> (i64, u32) {
        let seconds = self.0.div_euclid(NANOS_PER_SECOND).clamp(i64::MIN.into(), i64::MAX.into());
        (seconds as i64, self.0.rem_euclid(NANOS_PER_SECOND) as u32)
    }

    /// The day in UTC as `2027-01-04`. Always ten bytes, however wrong the clock was.
    pub fn date(self) -> String {
        const LAST_DAY_OF_9999: i64 = 2_932_896;
        let is_leap = |year: i64| year % 4 == 0 && (year % 100 != 0 || year % 400 == 0);
        let mut day = self.parts().0.div_euclid(86_400).clamp(0, LAST_DAY_OF_9999);
        let mut year = 1970;
        while day >= 365 + i64::from(is_leap(year)) {
            day -= 365 + i64::from(is_leap(year));
            year += 1;
        }
        let mut month = 1;
        for length in [31, 28 + i64::from(is_leap(year)), 31, 30, 31, 30, 31, 31, 30, 31, 30] {
            if day < length {
                break;
            }
            day -= length;
            month += 1;
        }
        format!("{year:04}-{month:02}-{:02}", day + 1)
    }
}

impl From<SystemTime> for Time {
    fn from(time: SystemTime) -> Self {
        let nanos = |span: Duration| span.as_nanos() as i128;
        Self(time.duration_since(UNIX_EPOCH).map_or_else(|early| -nanos(early.duration()), nanos))
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let second = self.parts().0.rem_euclid(86_400);
        write!(f, "{}T{:02}:{:02}:{:02}Z", self.date(), second / 3600, second / 60 % 60, second % 60)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dates_follow_the_calendar_and_survive_absurd_clocks() {
        assert_eq!(Time::from_parts(1_799_058_805, 0).to_string(), "2027-01-04T10:33:25Z");
        assert_eq!(Time::from_parts(951_782_400, 0).date(), "2000-02-29");
        assert_eq!(Time(i128::MIN).date(), "1970-01-01");
        assert_eq!(Time(i128::MAX).date(), "9999-12-31");
    }
}
