//! Users who fill disks: their own site's, or another's.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::content::Content;
use super::session::Session;
use crate::history::{Error, Op, Outcome, Pattern};

const FILE_BYTES: usize = 4 << 20;
/// More than fits on any disk that this is meant for.
const MOST_FILES: usize = 200;
/// How long a node may take to reclaim what was deleted.
const RECLAIMING: Duration = Duration::from_secs(45);
/// More than the room that an influx leaves.
const FLOOD_BYTES: u64 = 80 << 20;

pub fn flood(session: &mut Session) {
    pile_up(session, &mut Vec::new(), FLOOD_BYTES);
}

pub fn hoard(session: &mut Session) {
    let mut paths = Vec::new();
    let hoarded = pile_up(session, &mut paths, u64::MAX);
    clear(session, &mut paths);

    let (wanted, deadline) = (hoarded / 2, Instant::now() + RECLAIMING);
    let mut saved = 0;
    while saved < wanted && Instant::now() < deadline && session.is_attached() {
        saved += pile_up(session, &mut paths, wanted - saved);
        sleep(Duration::from_millis(500));
    }
    let short = Error::plain(format!("only {saved} bytes fitted within {RECLAIMING:?}"));
    session.call(Op::Refill(hoarded), |_| if saved < wanted { Err(short) } else { Ok(Outcome::Done) });
    clear(session, &mut paths);
}

/// Saves files until one fails or they hold `enough`, and returns how many bytes they hold.
fn pile_up(session: &mut Session, paths: &mut Vec<String>, enough: u64) -> u64 {
    let mut saved = 0;
    for _ in 0..MOST_FILES {
        let content = Content::fresh(&mut session.rng, FILE_BYTES);
        let path = format!("hoard/{}", content.version.0);
        paths.push(path.clone());
        if !session.save(&path, None, &content, Pattern::Create) {
            break;
        }
        saved += content.bytes.len() as u64;
        if saved >= enough {
            break;
        }
    }
    saved
}

fn clear(session: &mut Session, paths: &mut Vec<String>) {
    for path in paths.drain(..) {
        session.change(Op::Delete(path), |path| fs::remove_file(path));
    }
}
