//! Sizes, rates and hours as people type them. Each has this one parser.

use std::ffi::OsString;
use std::num::NonZeroU64;

use hawser_model::{Cap, LEAST_RATE};

/// Beyond this a float is not exact, and nobody means it.
const LARGEST: f64 = 9e15;

const PREFIXES: [&str; 5] = ["kilo", "mega", "giga", "tera", "peta"];

/// The command line, with each size or rate that was typed without quotes, as in `--budget 20 GB`, as one argument.
pub(crate) fn rejoin(arguments: impl Iterator<Item = OsString>) -> Vec<OsString> {
    let mut all = Vec::<OsString>::new();
    for argument in arguments {
        let takes_units =
            all.get(1).is_some_and(|command| ["quota", "link", "serve"].iter().any(|it| command == it));
        let texts =
            all.last().and_then(|last| last.to_str()).zip(argument.to_str()).filter(|(number, unit)| {
                let value = format!("{} {unit}", number.rsplit('=').next().unwrap_or(number));
                takes_units
                    && unit.starts_with(char::is_alphabetic)
                    && (size(&value).is_ok() || rate(&value).is_ok())
            });
        match texts.map(|(number, unit)| format!("{number} {unit}")) {
            Some(joined) => *all.last_mut().expect("it has the number") = joined.into(),
            None => all.push(argument),
        }
    }
    all
}

/// A comma is refused, since `1,500` has two meanings.
fn has_separator(text: &str) -> bool {
    let number = text.split(|it: char| it.is_alphabetic()).next().unwrap_or(text).trim();
    number.contains(|it: char| it == ',' || it.is_whitespace())
}

/// `20 GB`, `1.5TiB`, `500k` or `4096`, in bytes.
pub(crate) fn size(text: &str) -> Result<u64, &'static str> {
    if has_separator(text) {
        return Err("expected a size with no comma or space in its number, such as 1.5 TB");
    }
    let bytes =
        quantity(text).filter(|(_, unit)| matches!(&*unit.to_lowercase(), "" | "b" | "byte" | "bytes"));
    bytes.map(|(bytes, _)| bytes.round() as u64).ok_or("expected a size such as 500 MB, 20 GB or 1.5 TiB")
}

/// `2 Mbit/s`, `2Mbps`, `500kbit` or `250 kB/s`, in bytes a second. As usual `b` is a bit, and `B` a byte.
pub(crate) fn rate(text: &str) -> Result<NonZeroU64, &'static str> {
    if has_separator(text) {
        return Err("expected a rate with no comma or space in its number, such as 1.5 Mbit/s");
    }
    let bytes = quantity(text).and_then(|(number, unit)| match (unit, &*unit.to_lowercase()) {
        ("B/s" | "B/sec" | "Bps", _) | (_, "byte/s" | "bytes/s") => Some(number),
        ("b/s" | "b/sec", _) | (_, "bit" | "bits" | "bit/s" | "bits/s" | "bit/sec" | "bps") => {
            Some(number / 8.0)
        }
        _ => None,
    });
    let bytes = bytes.ok_or("expected a rate such as 500 kbit/s, 2Mbps or 250 kB/s")?.round() as u64;
    NonZeroU64::new(bytes).filter(|_| bytes >= LEAST_RATE).ok_or("expected a rate of at least 32kbit/s")
}

/// A [`rate`], perhaps with hours before or after it: `08:00-18:00=500kbit`, or `2 Mbit/s @ 22-6`.
pub(crate) fn cap(text: &str) -> Result<Cap, &'static str> {
    let text = text.trim().replace(['\u{2013}', '\u{2014}'], "-");
    if !text.contains('-') {
        return Ok(Cap { from: 0, until: 0, rate: rate(&text)?.get() });
    }
    let is_gap = |it: char| it.is_whitespace() || "=@".contains(it);
    let halves = text.match_indices(is_gap).map(|(at, _)| text.split_at(at));
    let mut readings =
        halves.flat_map(|(one, other)| [(one, other), (other, one)]).filter_map(|(times, rest)| {
            let (from, until) = hours(times.trim_matches(is_gap))?;
            Some(rate(rest.trim_matches(is_gap)).map(|rate| Cap { from, until, rate: rate.get() }))
        });
    let first = readings
        .next()
        .ok_or("expected two different times of day in UTC and one rate, such as 08:00-18:00=500kbit")?;
    first.or_else(|error| readings.flatten().next().ok_or(error))
}

/// What `parse` takes, or a word for none of it.
pub(crate) fn or_none<T>(
    text: &str,
    parse: fn(&str) -> Result<T, &'static str>,
) -> Result<Setting<T>, String> {
    match &*text.trim().to_lowercase() {
        "none" | "off" | "unlimited" => Ok(Setting(None)),
        _ => parse(text).map(|value| Setting(Some(value))).map_err(|error| format!("{error}, or `none`")),
    }
}

/// A value, or the wish to have none. To `clap`, a bare `Option` would be an argument that was left out.
#[derive(Clone, Copy)]
pub(crate) struct Setting<T>(pub(crate) Option<T>);

/// `2 Mbit/s`.
pub(crate) fn spell_rate(bytes_a_second: u64) -> String {
    match bytes_a_second as f64 * 8.0 {
        bits if bits >= 1e6 => format!("{} Mbit/s", bits / 1e6),
        bits => format!("{} kbit/s", bits / 1e3),
    }
}

/// `08:00-18:00` as minutes of the day. `8-6pm` is refused, since it has two meanings.
fn hours(text: &str) -> Option<(u16, u16)> {
    let text = text.to_lowercase();
    let (from, until) =
        text.trim_end_matches("utc").split_once('-').filter(|(a, b)| a.contains('m') == b.contains('m'))?;
    let (from, until) = (minute_of_day(from.trim())?, minute_of_day(until.trim())?);
    (from != until).then_some((from % (24 * 60), until % (24 * 60)))
}

/// `8`, `08:30`, `8.30`, `0830` or `8:30 pm`.
fn minute_of_day(text: &str) -> Option<u16> {
    let half = [("am", 0), ("pm", 12)]
        .into_iter()
        .find_map(|(end, hour)| Some((text.strip_suffix(end)?.trim(), hour)));
    let text = half.map_or(text, |(text, _)| text);
    let unbroken = || text.split_at_checked(2).filter(|_| text.len() == 4);
    let (hours, minutes) = text.split_once([':', '.']).or_else(unbroken).unwrap_or((text, "00"));
    let minutes = minutes.parse::<u8>().ok().filter(|number| *number < 60 && minutes.len() == 2)?;
    let hours = match (hours.parse::<u8>().ok()?, half) {
        (hours, None) => hours,
        (hours @ 1..=12, Some((_, first))) => first + hours % 12,
        _ => return None,
    };
    Some(u16::from(hours) * 60 + u16::from(minutes)).filter(|minute| *minute <= 24 * 60)
}

/// A number times its prefix, and the rest of its unit.
fn quantity(text: &str) -> Option<(f64, &str)> {
    let text = text.trim();
    let (number, unit) =
        text.split_at(text.find(|it: char| !it.is_ascii_digit() && it != '.').unwrap_or(text.len()));
    let unit = unit.trim_start();
    let is_spelt_out =
        |power: usize| unit.get(..4).is_some_and(|it| it.eq_ignore_ascii_case(PREFIXES[power]));
    let (scale, unit) = match unit.chars().next().and_then(|first| "kmgtp".find(first.to_ascii_lowercase())) {
        None => (1, unit),
        Some(power) if is_spelt_out(power) => (1000_u64.pow(power as u32 + 1), &unit[4..]),
        Some(power) => match unit[1..].strip_prefix(['i', 'I']) {
            Some(unit) => (1024_u64.pow(power as u32 + 1), unit),
            None => (1000_u64.pow(power as u32 + 1), &unit[1..]),
        },
    };
    Some((number.parse::<f64>().ok()? * scale as f64, unit)).filter(|(number, _)| *number <= LARGEST)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_and_rates_are_read_as_people_type_them() {
        for text in ["20 GB", "20gb", "20G", " 20000 MB ", "0.02TB", "20000000000"] {
            assert_eq!(size(text), Ok(20_000_000_000), "{text}");
        }
        assert_eq!([size("1.5 KiB"), size("0")], [Ok(1536), Ok(0)]);
        for text in ["2 Mbit/s", "2Mbps", "2mbit", "2MBIT", "2 Mb/s", "2000 kbps", "250 kB/s", "0.25MBps"] {
            assert_eq!(rate(text).map(NonZeroU64::get), Ok(250_000), "{text}");
        }
        for text in ["", "GB", "-1 GB", "1,5 GB", "1e9", "inf", "20 Gbit", "1.2.3 MB", "99999 PB", "2 MB/s"] {
            assert!(size(text).is_err(), "{text}");
        }
        for text in ["2", "2M", "2 MB", "0mbit", "31kbit", "-2Mbps", "2 Mbit/h", "nanmbit"] {
            assert!(rate(text).is_err(), "{text}");
        }
    }

    #[test]
    fn units_may_be_spelt_out_or_left_unquoted() {
        assert_eq!([size("20 gigabytes"), size("20 Gigabyte")], [size("20GB"); 2]);
        assert_eq!(rate("2 megabit/s"), rate("2Mbps"));
        assert!(
            size("1,5 TB").unwrap_err().contains("no comma")
                && rate("1 500 kbps").unwrap_err().contains("no comma")
        );
        for line in [
            "hawser|quota|--user|1000|20 GB",
            "hawser|link|skarv|--cap|8-18=500 kbit/s|--budget=1.5 TB",
            "hawser|link|--data|/srv/node1|mb",
            "hawser|history|20|GB",
        ] {
            assert_eq!(rejoin(line.split(['|', ' ']).map(OsString::from)), Vec::from_iter(line.split('|')));
        }
    }

    #[test]
    fn hours_are_read_as_people_type_them() {
        for hours in [
            "08:00 - 18:00",
            "08:00\u{2013}18:00",
            "08.00-18.00",
            "0800-1800",
            "8am-6pm",
            "8:00 AM - 6 PM",
            "8-18 UTC",
        ] {
            for text in
                [format!("{hours}=500kbit"), format!("{hours} 500 kbit/s"), format!("500 kbit/s @ {hours}")]
            {
                assert_eq!(cap(&text), Ok(Cap { from: 480, until: 1080, rate: 62_500 }), "{text}");
            }
        }
        assert_eq!(cap("12am-12pm=1mbit"), cap("0-12=1mbit"));
        for hours in ["8.5-18", "13pm-2pm", "8-6pm", "8-18 CET", "80-1800"] {
            assert!(cap(&format!("{hours}=1mbit")).is_err(), "{hours}");
        }
    }

    #[test]
    fn a_cap_may_have_hours_at_either_end() {
        for text in ["22:30-06:00=2Mbps", "22:30-6 2 Mbit/s", "2 Mbit/s @ 22:30-6:00", "2mbit 22:30-06"] {
            assert_eq!(cap(text), Ok(Cap { from: 1350, until: 360, rate: 250_000 }), "{text}");
        }
        assert_eq!(cap("2 Mbit/s"), cap("0-24=2mbit"));
        for text in ["8-25=2mbit", "8:60-9=2mbit", "8:5-9=2mbit", "8-8=2mbit", "8-18", "8-18=", "-2 Mbps"] {
            assert!(cap(text).is_err(), "{text}");
        }
    }

    #[test]
    fn no_text_makes_a_panic_or_a_cap_that_the_fleet_would_refuse() {
        let pieces =
            ["", "9", "24", "999999", ".", ":", "-", "=", " ", "k", "Pi", "bps", "B/s", "é", "\u{a0}"];
        for number in 0..pieces.len().pow(5) {
            let text =
                String::from_iter((0..5).map(|at| pieces[number / pieces.len().pow(at) % pieces.len()]));
            assert!(size(&text).ok().is_none_or(|bytes| bytes as f64 <= LARGEST));
            let caps = hawser_model::LinkRule::Caps(Vec::from_iter(
                cap(&(text.clone() + "=1mbit")).into_iter().chain(cap(&text)),
            ));
            assert!(hawser_model::Rule::Link(hawser_model::SiteId(1), caps).is_valid(), "{text}");
        }
    }
}
