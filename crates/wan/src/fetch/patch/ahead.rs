//! Making patches while the primary is out of reach, so that they are ready when it returns.

use std::sync::Arc;
use std::time::Duration;

use hawser_model::{Content, Seen};
use hawser_site::{Site, blocking};
use hawser_tree::Need;

use super::LEAST_BYTES;
use super::craft::{Pair, Terms, is_expandable};
use super::workshop::{Haste, Stock, Workshop};

const PAUSE: Duration = Duration::from_secs(2);

/// A walk of the unsent versions is followed by a pause so many times as long.
const REST_PER_WALK: u32 = 50;
const MAX_PAIRS: usize = 1 << 17;

/// There is all the time in the world.
const TERMS: Terms = Terms { rate: 1.0, slack: f64::INFINITY, is_hinted: true, level: None };

/// Also keeps the workshop tidy. Never returns.
pub async fn prepare_while_cut_off(site: &Site, workshop: &Arc<Workshop>, is_cut_off: impl Fn() -> bool) {
    let (mut rest, mut finished) = (PAUSE, workshop.finished.subscribe());
    loop {
        tokio::time::sleep(std::mem::replace(&mut rest, PAUSE)).await;
        let tidy = async || {
            let workshop = Arc::clone(workshop);
            blocking(move || workshop.tidy()).await
        };
        if !tidy().await || !is_cut_off() {
            continue;
        }
        let (began, walker) = (tokio::time::Instant::now(), (site.clone(), Arc::clone(workshop)));
        let pairs = blocking(move || unprepared(&walker.0, &walker.1)).await;
        rest = PAUSE.max(began.elapsed() * REST_PER_WALK);
        let mut tidied_at = began;
        for (pair, is_hinted) in pairs {
            while is_cut_off() && !workshop.begin(pair, Terms { is_hinted, ..TERMS }, Haste::Nobody) {
                let _ = finished.changed().await;
            }
            if tidied_at.elapsed() > PAUSE {
                tidied_at = tokio::time::Instant::now();
                if !tidy().await {
                    break;
                }
            }
        }
    }
}

/// What the primary will wish for, and whether each base is the file's own. Looking keeps the rest in stock.
fn unprepared(site: &Site, workshop: &Workshop) -> Vec<(Pair, bool)> {
    let (rows, store) = (site.view(), &workshop.store);
    let tree = rows.tree();
    let is_here = |content: &Content| store.holds(*content).unwrap_or(false);
    let pair_for = |seen: Seen| {
        let content = tree.content_of(seen).filter(|it| it.size >= LEAST_BYTES && is_here(it))?;
        let ashore = tree.retained_of(seen.object).into_iter().find(|(_, need)| *need == Need::Fallback);
        let own = ashore.map(|(base, _)| base);
        let pair = Pair { content, base: own.filter(is_here) };
        if !matches!(workshop.stock(pair, own.is_none()), Stock::Absent) || !is_expandable(store, content) {
            return None;
        }
        let relative = || tree.relatives(seen).into_iter().find(|it| it.is_stored && is_here(&it.content));
        Some((Pair { content, base: pair.base.or_else(|| Some(relative()?.content)) }, own.is_some()))
    };
    tree.unstored().filter_map(pair_for).take(MAX_PAIRS).collect()
}
