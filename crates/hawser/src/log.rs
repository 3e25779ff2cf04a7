//! A node's log. Strangers cause some of what is in it, so they must not be able to fill it or to forge a line.

use std::collections::HashMap;
use std::io::{self, Write};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::Result;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, Layer};

use crate::args::{BadUsage, LogFormat};
use crate::escape::plain;

const WARNINGS_A_MINUTE: u32 = 20;

pub(crate) fn start(filter: &str, format: LogFormat) -> Result<()> {
    let is_meant =
        |part: &str| part.contains('=') || part.starts_with("hawser") || part.parse::<LevelFilter>().is_ok();
    // A bare level means Hawser's own messages. The Raft library reports each missed heartbeat as an error.
    let filter = match filter.parse::<LevelFilter>() {
        Ok(level) => format!("warn,openraft=off,fuser=error,hawser={level}"),
        // Any other word would name a module, and silence the rest.
        Err(_) if !filter.split_terminator(',').all(is_meant) => {
            let levels = "error, warn, info, debug or trace";
            return Err(
                BadUsage(format!("`{filter}` is no log level: give {levels}, or MODULE=LEVEL")).into()
            );
        }
        Err(_) => filter.to_owned(),
    };
    let filter = EnvFilter::try_new(filter).map_err(|error| BadUsage(format!("bad log filter: {error}")))?;
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false).with_writer(|| OneLine);
    // A log on a full disk must not stop the node.
    let logs = logs.log_internal_errors(false);
    match format {
        LogFormat::Text => logs.finish().with(Throttle::default()).init(),
        LogFormat::Json => logs.json().finish().with(Throttle::default()).init(),
    }
    Ok(())
}

/// Standard error. Each event comes in one write, and becomes one line.
struct OneLine;

impl Write for OneLine {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let line = plain(String::from_utf8_lossy(event).trim_end_matches('\n')) + "\n";
        io::stderr().write_all(line.as_bytes()).map(|()| event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Bounds the warnings from each place in the program, libraries included, so that a flood of one hides no other.
#[derive(Default)]
struct Throttle(Mutex<HashMap<Identifier, (Instant, u32)>>);

impl Throttle {
    /// How many have come from `place` in its present minute.
    fn count(&self, place: Identifier) -> u32 {
        let mut places = self.0.lock().expect("counting does not panic");
        let (began, count) = places.entry(place).or_insert((Instant::now(), 0));
        if began.elapsed() >= Duration::from_secs(60) {
            (*began, *count) = (Instant::now(), 0);
        }
        *count = count.saturating_add(1);
        *count
    }
}

impl<S: Subscriber> Layer<S> for Throttle {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let about = event.metadata();
        if *about.level() != Level::WARN {
            return true;
        }
        let count = self.count(about.callsite());
        if count == WARNINGS_A_MINUTE + 1 {
            tracing::info!(
                from = about.target(),
                "a warning keeps recurring, and is left out for up to a minute"
            );
        }
        count <= WARNINGS_A_MINUTE
    }
}
