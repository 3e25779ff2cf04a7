//! The gateway's account of what has still to cross each link, taken once a second.
//!
//! Only the site that waits for bytes knows how many. So it tells the other end of each link to or from
//! the primary, while there are many or they are slow to come. To have been sent an entry is not to have it, so a site
//! also confirms to the primary what it has received. An idle link carries nothing for either.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use hawser_content::Purpose;
use hawser_model::{Added, SiteId};
use hawser_net::Links;
use hawser_replica::Vector;
use hawser_site::Site;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::fetch::Fetcher;
use crate::log::Trader;
use crate::metered::Standing;
use crate::wait::drain::{Drain, Meter};
use crate::wait::mark::Marks;
use crate::wait::put_off::PutOff;

/// A smaller backlog is mostly gone before anybody could read about it, and is told of only once it has lasted.
const WORTH_TELLING_BYTES: u64 = 1 << 20;
const TELL_EVERY_SECONDS: u64 = 5;
/// A small one can stand for weeks, while the site that saved it is at sea.
const REPEAT_EVERY_SECONDS: u64 = 60;

/// A confirmation is some 150 bytes on the wire: 1.3 MB a day, in a fleet that never rests.
const CONFIRM_EVERY_SECONDS: u64 = 10;

/// How far a site is from having caught up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The bytes that it waits for, less the parts of files that have arrived.
    pub incoming: Wait,
    /// For each other site.
    pub peers: BTreeMap<SiteId, PeerProgress>,
    /// How many of the incoming bytes a rule keeps for an unmetered link.
    #[serde(with = "Added::<7313>")]
    pub put_off_bytes: u64,
}

/// Bytes that a site is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// How many.
    pub bytes: Drain,
    /// It has no room for them.
    pub is_full: bool,
}

/// What has still to pass between this site and another.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PeerProgress {
    /// Entries that it has not been sent or, unless its link answers promptly, has not confirmed.
    /// Unknown if the two do not trade directly.
    pub entries_out: Option<Drain>,
    /// Entries that it has announced and that are not here.
    pub entries_in: Drain,
    /// What it says that it is waiting for: from the primary everything, and from another site its saves.
    pub bytes_out: Option<Wait>,
    /// The bytes of what was saved there, by whichever way they come.
    pub bytes_in: Drain,
    /// It is the primary site and is linked, but is not committing.
    pub is_holding_commits: bool,
    /// It has said on the present link what it holds, and tells of what it gets.
    #[serde(with = "Added::<3907>")]
    pub is_heard: bool,
}

#[derive(Default)]
struct Account {
    /// What it was known to hold when it last traded with this site.
    confirmed: Option<Vector>,
    entries_out: Meter,
    entries_in: Meter,
    bytes_in: Meter,
    told: Wait,
}

/// Keeps `latest` up to date, for as long as it runs.
pub(crate) async fn watch(
    (site, trader, fetcher, marks): (&Site, &Trader, &Fetcher, &Marks),
    standing: tokio::sync::watch::Receiver<Standing>,
    links: &Links,
    latest: &Mutex<Progress>,
) {
    let (mut accounts, mut all_bytes) = (HashMap::<SiteId, Account>::new(), Meter::default());
    let (mut confirmed, mut confirm_from) = (None, 0);
    let mut put_off = PutOff::default();
    for second in 0.. {
        let is_waiting = site.view().tree().totals().incoming_bytes > 0;
        let arrived = if is_waiting { fetcher.arrived().await } else { HashMap::new() };
        *latest.lock() = tokio::task::block_in_place(|| {
            let rows = site.view();
            let (view, held) = (rows.tree(), rows.log().held());
            let primary = view.primary();
            if second >= confirm_from && confirmed.replace(rows.log().csn()) != confirmed {
                trader.confirm_to(primary);
                confirm_from = second + CONFIRM_EVERY_SECONDS;
            }
            let is_full = is_waiting
                && site
                    .content()
                    .space()
                    .is_ok_and(|space| space.room(Purpose::Incoming) < WORTH_TELLING_BYTES);
            let left =
                arrived.values().fold(view.totals().incoming_bytes, |left, it| left.saturating_sub(*it));
            let standing = standing.borrow().clone();
            let put_off = put_off.read(&rows, standing);
            let put_off_bytes = put_off.values().copied().fold(0, u64::saturating_add);
            let incoming = Wait { bytes: all_bytes.read_without(left, put_off_bytes), is_full };

            let mut peers = BTreeMap::new();
            for peer in view.members().into_iter().map(|member| member.id).filter(|id| *id != view.site()) {
                let (account, arrears) = (accounts.entry(peer).or_default(), trader.arrears(peer));
                let (said, is_direct) = (marks.wait_of(peer), peer == primary || view.site() == primary);
                if arrears.is_some() || !is_direct {
                    account.confirmed = arrears.as_ref().map(|arrears| arrears.confirmed.clone());
                }
                let sent = arrears.as_ref().filter(|_| !links.lags(peer)).map(|arrears| &arrears.has);
                let left = view.awaited_from(peer).saturating_sub(arrived.get(&peer).copied().unwrap_or(0));
                let progress = PeerProgress {
                    entries_out: sent
                        .or(account.confirmed.as_ref())
                        .map(|has| account.entries_out.read(held.count_beyond(has))),
                    entries_in: account.entries_in.read(arrears.as_ref().map_or(0, |it| it.to_receive)),
                    bytes_out: said.filter(|_| is_direct),
                    bytes_in: account.bytes_in.read_without(left, put_off.get(&peer).copied().unwrap_or(0)),
                    is_heard: arrears.is_some(),
                    is_holding_commits: peer == primary && arrears.is_some_and(|it| !it.is_committing),
                };
                peers.insert(peer, progress);

                let (ours, meter) = match peer == primary {
                    true => (incoming, &all_bytes),
                    false => (Wait { bytes: progress.bytes_in, is_full }, &account.bytes_in),
                };
                let is_large = is_full || ours.bytes.left >= WORTH_TELLING_BYTES;
                let ours = if is_large || meter.has_lasted() { ours } else { Wait::default() };
                let is_due = match (ours == Wait::default(), account.told == ours) {
                    (true, is_told) => !is_told,
                    (false, true) if !is_large => second % REPEAT_EVERY_SECONDS == 0,
                    (false, _) => second % TELL_EVERY_SECONDS == 0,
                };
                if is_direct && is_due && marks.tell_wait(peer, ours) {
                    account.told = ours;
                }
            }
            Progress { incoming, peers, put_off_bytes }
        });
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
