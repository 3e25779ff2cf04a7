//! Making patches while a link is down, so that they are ready when it returns.
//!
//! A site that is cut off prepares its own saves for the primary. An office prepares everybody's for the
//! [sites that it feeds](super::absence). Either only guesses, and a wrong guess costs nothing but idle time.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::{Content, Seen};
use hawser_site::{Site, blocking};
use hawser_tree::Need;
use parking_lot::Mutex;

use super::LEAST_BYTES;
use super::absence::{Absences, Missed};
use super::craft::{Pair, Terms, is_expandable};
use super::workshop::{Haste, Stock, Workshop};
use crate::hubs::Plan;

const PAUSE: Duration = Duration::from_secs(2);

/// A walk of the unsent versions is followed by a pause so many times as long.
const REST_PER_WALK: u32 = 50;
const MAX_PAIRS: usize = 1 << 17;

/// There is all the time in the world.
const TERMS: Terms = Terms { rate: 1.0, slack: f64::INFINITY, is_hinted: true, level: None };

/// Also keeps the workshop tidy. Never returns.
pub async fn prepare(
    site: &Site,
    workshop: &Arc<Workshop>,
    plan: &Mutex<Plan>,
    is_cut_off: impl Fn() -> bool,
) {
    let absences = Mutex::new(Absences::default());
    let watch = async {
        loop {
            let plan = plan.lock().clone();
            absences.lock().handle_plan(Instant::now(), &plan, site.view().log().csn());
            tokio::time::sleep(PAUSE / 4).await;
        }
    };
    tokio::join!(watch, work(site, workshop, &absences, is_cut_off));
}

async fn work(
    site: &Site,
    workshop: &Arc<Workshop>,
    absences: &Mutex<Absences>,
    is_cut_off: impl Fn() -> bool,
) {
    let (mut rest, mut finished, mut missed) = (PAUSE, workshop.finished.subscribe(), Vec::new());
    let is_wanted = || is_cut_off() || !absences.lock().since(Instant::now()).is_empty();
    let tidy = async || {
        let workshop = Arc::clone(workshop);
        blocking(move || workshop.tidy()).await
    };
    loop {
        tokio::time::sleep(std::mem::replace(&mut rest, PAUSE)).await;
        let since = absences.lock().since(Instant::now());
        missed.retain(|it: &Missed| since.contains(&it.since));
        let new = since.into_iter().filter(|&csn| missed.iter().all(|it| it.since != csn));
        missed.extend(Vec::from_iter(new.map(Missed::since)));
        if !tidy().await || !is_wanted() {
            continue;
        }
        let (began, site, shop, is_own) = (Instant::now(), site.clone(), Arc::clone(workshop), is_cut_off());
        let pairs;
        (pairs, missed) = blocking(move || (unprepared(&site, &shop, is_own, &mut missed), missed)).await;
        rest = PAUSE.max(began.elapsed() * REST_PER_WALK);
        let mut tidied_at = began;
        for (pair, is_hinted) in pairs {
            while is_wanted()
                && let Some(range) = first_absent(workshop, pair)
            {
                if !workshop.begin(pair, range, Terms { is_hinted, ..TERMS }, Haste::Nobody) {
                    let _ = finished.changed().await;
                }
            }
            if tidied_at.elapsed() > PAUSE {
                tidied_at = Instant::now();
                if !tidy().await {
                    break;
                }
            }
        }
    }
}

fn first_absent(workshop: &Workshop, pair: Pair) -> Option<Range<u64>> {
    workshop
        .stock(pair)
        .into_iter()
        .find(|(_, stock)| matches!(stock, Stock::Absent(_)))
        .map(|(range, _)| range)
}

/// What will be wished for, and whether each base is the file's own. Looking keeps the rest in stock.
fn unprepared(
    site: &Site,
    workshop: &Workshop,
    is_cut_off: bool,
    missed: &mut [Missed],
) -> Vec<(Pair, bool)> {
    let (rows, store) = (site.view(), &workshop.store);
    let tree = rows.tree();
    let is_here = |content: &Content| store.holds(*content).unwrap_or(false);
    let pair_for = |(seen, own): (Seen, Option<Content>)| {
        let content = tree.content_of(seen).filter(|it| it.size >= LEAST_BYTES && is_here(it))?;
        let pair = Pair { content, base: own.filter(is_here) };
        let pair = if own.is_none() { workshop.with_any_base(pair) } else { pair };
        if first_absent(workshop, pair).is_none() || !is_expandable(store, content) {
            return None;
        }
        // What a site that is away has of the other files is not known.
        let relatives = (is_cut_off && pair.base.is_none()).then(|| tree.relatives(seen));
        let relative = relatives.into_iter().flatten().find(|it| it.is_stored && is_here(&it.content));
        Some((Pair { content, base: pair.base.or(relative.map(|it| it.content)) }, own.is_some()))
    };
    let with_base = |seen: Seen| {
        let ashore = tree.retained_of(seen.object).into_iter().find(|(_, need)| *need == Need::Fallback);
        (seen, ashore.map(|(base, _)| base))
    };
    let own = tree.unstored().take_while(|_| is_cut_off).map(with_base);
    own.chain(missed.iter_mut().flat_map(|it| it.versions(&rows)))
        .filter_map(pair_for)
        .take(MAX_PAIRS)
        .collect()
}
