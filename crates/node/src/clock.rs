//! Notices when this machine's clock is put forward, by holding it against the time since boot.
//!
//! Invariant: a span that is counted back from now covers at least that much real time. Across a boot, a clock that has been put
//! forward looks just like time that has passed. So it is believed, until a machine that ran meanwhile says otherwise.

use std::collections::{HashSet, VecDeque};
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use hawser_model::{Added, Level, NodeId, Time, codec};
use hawser_site::Role;
use hawser_wan::{Uptime, Witness, boot_id, seconds_since_boot};
use serde::{Deserialize, Serialize};

use crate::open_files::{ANSWER_LIMIT, Question};
use crate::serve::Node;

/// In the data directory.
const FILE: &str = "clock";

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The two clocks are read in whole seconds, so their difference wavers by less than this.
const LEAST_JUMP_SECONDS: i64 = 2;

const MAX_JUMPS: usize = 1000;
const MAX_WITNESSES: usize = 128;

/// For so long after its start, a node waits for a link before it believes its clock.
const WITNESS_EXPECTED_WITHIN: Duration = Duration::from_secs(20);

/// By how much the wall clock was ahead of the time since boot, until each of some such times.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Clock {
    boot_id: String,
    earlier: VecDeque<(i64, i64)>,
    offset: Option<i64>,
    /// Like `earlier`, from before this boot. The last holds until this node's first start since.
    #[serde(with = "Added::<7140>")]
    former: Vec<(i64, i64)>,
    /// Those that were last heard before this boot, and those that have been since. The latest come last.
    #[serde(with = "Added::<7141>")]
    former_witnesses: Vec<Witness>,
    #[serde(with = "Added::<7142>")]
    witnesses: Vec<Witness>,
    #[serde(skip)]
    awaits_witness_until: Option<Instant>,
    /// The neighbours that know all of its witnesses.
    #[serde(skip)]
    told: HashSet<NodeId>,
}

impl Clock {
    /// With what earlier runs of the node in `data` have noticed.
    pub fn load(data: &Path) -> Self {
        let Some(boot_id) = boot_id() else { return Self::default() };
        let kept = std::fs::read(data.join(FILE)).ok().and_then(|bytes| codec::decode::<Self>(&bytes).ok());
        let mut clock = kept.unwrap_or_default();
        if clock.boot_id != boot_id {
            clock.boot(boot_id, read());
        }
        if clock.witnesses.is_empty() && !clock.former_witnesses.is_empty() {
            clock.awaits_witness_until = Some(Instant::now() + WITNESS_EXPECTED_WITHIN);
        }
        clock
    }

    /// What is stored of it in a fleet at `level`. A release that could not read that would forget every step of the clock.
    fn to_store_at(&self, level: Level) -> Self {
        let Self { boot_id, earlier, offset, .. } = self.clone();
        match level >= Level::WITNESSED_CLOCKS {
            true => Self { told: HashSet::new(), ..self.clone() },
            false => Self { boot_id, earlier, offset, ..Self::default() },
        }
    }

    fn store(&self, data: &Path) -> std::io::Result<()> {
        let new = data.join(FILE).with_extension("new");
        let mut file = File::create(&new)?;
        file.write_all(&codec::encode(self))?;
        file.sync_all()?;
        std::fs::rename(new, data.join(FILE))?;
        File::open(data)?.sync_all()
    }

    /// Counts from a new boot, as if the wall clock had run true while the machine was off.
    fn boot(&mut self, id: String, (since_boot, wall): (i64, i64)) {
        self.boot_id = id;
        self.former_witnesses.append(&mut self.witnesses);
        keep_latest(&mut self.former_witnesses, MAX_WITNESSES);
        let Some(before) = self.offset.take() else { return };
        self.former.extend(self.earlier.drain(..).chain([(i64::MAX / 2, before)]));
        keep_latest(&mut self.former, MAX_JUMPS);
        self.push_back(wall - since_boot - before, since_boot);
    }

    /// Takes all that came before this boot to be so many `seconds` longer ago, and none of it to be later than `end`.
    fn push_back(&mut self, seconds: i64, end: i64) {
        for (until, offset) in &mut self.former {
            (*until, *offset) = (end.min(*until - seconds), *offset + seconds);
        }
        self.former_witnesses.iter_mut().for_each(|witness| witness.lead_seconds -= seconds);
    }

    /// A witness can only make the past more recent, so one that is wrong makes a span cover more than it need.
    fn hear(&mut self, witness: Witness) {
        if let Some(index) = self.former_witnesses.iter().position(|it| it.boot == witness.boot) {
            let overcounted = witness.lead_seconds - self.former_witnesses.remove(index).lead_seconds;
            if overcounted >= LEAST_JUMP_SECONDS {
                self.push_back(-overcounted, self.former.last().map_or(0, |(until, _)| *until));
            }
            self.awaits_witness_until = None;
        }
        match self.witnesses.iter_mut().find(|it| it.boot == witness.boot) {
            // A word that was slow to come gives too great a lead.
            Some(known) if known.lead_seconds - witness.lead_seconds >= LEAST_JUMP_SECONDS => {
                *known = witness
            }
            Some(_) => {}
            None => self.witnesses.push(witness),
        }
        keep_latest(&mut self.witnesses, MAX_WITNESSES);
    }

    fn note(&mut self, (since_boot, wall): (i64, i64)) {
        let (offset, before) = (wall - since_boot, *self.offset.get_or_insert(wall - since_boot));
        if (offset - before).abs() >= LEAST_JUMP_SECONDS {
            self.earlier.drain(..self.earlier.len().saturating_sub(MAX_JUMPS - 1));
            self.earlier.push_back((since_boot, before));
            self.offset = Some(offset);
        }
    }

    /// The earliest second that the wall clock has shown within the last `span`.
    pub fn earliest_within(&mut self, span: Duration) -> i64 {
        self.earliest_before(read(), span)
    }

    fn earliest_before(&mut self, (since_boot, wall): (i64, i64), span: Duration) -> i64 {
        self.note((since_boot, wall));
        let start = since_boot.saturating_sub_unsigned(span.as_secs());
        let all = self.former.iter().chain(&self.earlier);
        let offsets = all.filter(|(until, _)| *until >= start).map(|(_, offset)| *offset);
        start.saturating_add(offsets.fold(wall - since_boot, i64::min))
    }
}

fn keep_latest<T>(all: &mut Vec<T>, count: usize) {
    all.drain(..all.len().saturating_sub(count));
}

/// The time since boot, and the wall clock.
fn read() -> (i64, i64) {
    (seconds_since_boot(), Time::from(SystemTime::now()).parts().0)
}

impl Node {
    /// The earliest date that this site can have given to anything within the last `span`. Any of its nodes may have dated it.
    pub(crate) async fn earliest_date_within(&self, span: Duration) -> i64 {
        let began = Instant::now();
        while self.clock.lock().awaits_witness_until.is_some_and(|until| Instant::now() < until) {
            tokio::time::sleep(LOOK_EVERY / 10).await;
        }
        self.clock.lock().told.clear();
        self.trade_witnesses().await;
        let span = span.saturating_add(began.elapsed());
        let own = self.clock.lock().earliest_within(span);
        if self.site.view().tree().level() < Level::WITNESSED_CLOCKS {
            return own;
        }
        let answers = self.ask_neighbours::<i64>(Question::EarliestWithin(span), ANSWER_LIMIT).await;
        answers.into_values().flatten().fold(own, i64::min)
    }

    /// Hears the witnesses of its links and of a neighbour, and hands back all that it has.
    pub(crate) fn trade_uptimes(&self, theirs: Vec<Uptime>) -> Vec<Uptime> {
        let mut clock = self.clock.lock();
        for witness in self.wan.take_witnesses() {
            clock.hear(witness);
            clock.told.clear();
        }
        theirs.into_iter().for_each(|uptime| clock.hear(uptime.witness()));
        clock.witnesses.iter().filter_map(|witness| witness.uptime()).collect()
    }

    /// Only the leader has links, and another may lead after a boot. So the nodes of a site share their witnesses.
    async fn trade_witnesses(&self) {
        let up = self.site.nodes().into_iter().filter(|node| node.role != Role::Down);
        let up = HashSet::from_iter(up.map(|node| node.member.id).filter(|id| *id != self.identity.node));
        let own = self.trade_uptimes(Vec::new());
        // Whoever has been down may have missed some.
        self.clock.lock().told.retain(|id| up.contains(id));
        if self.clock.lock().told == up || self.site.view().tree().level() < Level::WITNESSED_CLOCKS {
            return;
        }
        let count = own.len();
        for (id, theirs) in self.ask_neighbours(Question::Uptimes(own), ANSWER_LIMIT).await {
            if self.trade_uptimes(theirs).len() == count {
                self.clock.lock().told.insert(id);
            }
        }
    }
}

pub(crate) async fn watch(node: Arc<Node>) {
    let mut stored = Clock::default();
    loop {
        node.trade_witnesses().await;
        node.clock.lock().note(read());
        let level = node.site.view().tree().level();
        let clock = node.clock.lock().to_store_at(level);
        // On a full disk it is tried again.
        if clock != stored && tokio::task::block_in_place(|| clock.store(&node.data)).is_ok() {
            stored = clock;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const DAY: i64 = 86_400;
    /// The true time at which the machine, up for 9,000 s, is switched off.
    const OFF: i64 = 1_800_000_000;

    #[test]
    fn a_step_outlives_a_boot_and_counts_only_while_it_is_within_the_span() {
        let mut clock = Clock::default();
        clock.note((8990, OFF - 10));
        clock.note((9000, OFF + DAY));
        clock.boot("next".into(), (20, OFF + DAY + 60));
        assert_eq!(clock.earliest_before((20, OFF + DAY + 60), HOUR), OFF + 60 - 3600);
        assert_eq!(clock.earliest_before((7220, OFF + DAY + 7260), HOUR), OFF + DAY + 3660);
    }

    #[test]
    fn a_witness_tells_a_step_from_an_outage() {
        for (outage, earliest) in [(60, OFF + 60 - 3600), (DAY + 60, OFF + DAY + 60 - 3600)] {
            let (mut clock, now) = (Clock::default(), (20, OFF + DAY + 60));
            clock.note((9000, OFF));
            [7, 8].into_iter().for_each(|boot| clock.hear(Witness { boot, lead_seconds: 9000 - 500 }));
            clock.boot("next".into(), now);
            for boot in [7, 8] {
                clock.hear(Witness { boot, lead_seconds: 20 - (500 + outage) });
                assert_eq!(clock.earliest_before(now, HOUR), earliest);
            }
        }
    }

    /// It was off for a minute, and has started a day ahead. The witness is what it will hear from a machine that ran meanwhile.
    fn started_a_day_ahead() -> (Clock, Witness) {
        let mut clock = Clock::default();
        clock.note((9000, OFF));
        clock.hear(Witness { boot: 7, lead_seconds: 9000 - 500 });
        clock.boot("next".into(), (20, OFF + DAY + 60));
        clock.note((20, OFF + DAY + 60));
        (clock, Witness { boot: 7, lead_seconds: 20 - 560 })
    }

    #[test]
    fn a_witness_widens_no_span_once_the_clock_has_been_put_right() {
        let (mut clock, witness) = started_a_day_ahead();
        clock.note((50, OFF + 90));
        clock.hear(witness);
        assert_eq!(clock.earliest_before((50, OFF + 90), HOUR), OFF + 90 - 3600);
    }

    #[test]
    fn a_witness_widens_no_span_that_begins_after_the_boot() {
        let (mut clock, witness) = started_a_day_ahead();
        let now = (7220, OFF + DAY + 7260);
        clock.hear(witness);
        assert_eq!(clock.earliest_before(now, HOUR), now.1 - 3600);
    }
}
