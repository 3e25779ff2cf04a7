//! Tells other sites which files are open for editing here, and hears the same of them.
//!
//! Invariant: notices are only ever in memory. Each node keeps telling the gateway all of its own, so a new gateway soon has
//! them, and those of a node that falls silent lapse. The [`board`] has what gateways say to each other.

mod board;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use hawser_model::{Level, NodeId, Notice, Notices, SiteId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::wait::mark::Marks;
use crate::{Answer, Question, Wan};
use board::Board;
pub(crate) use board::Message;

/// A link at an earlier level carries no notices.
const FROM_LEVEL: Level = Level(3);
const TICK: Duration = Duration::from_millis(100);
/// For so long a gateway and a node go by what the other has last said. It covers an election.
pub const NOTICES_LAPSE_AFTER: Duration = Duration::from_secs(10);

/// What a node tells its gateway.
#[derive(Serialize, Deserialize)]
pub(crate) enum Errand {
    /// All its notices, and the edition that it has of other sites'.
    Trade(NodeId, BTreeSet<Notice>, Option<u64>),
    End(SiteId, Notice),
}

/// What it gets in return.
#[derive(Default, Serialize, Deserialize)]
pub struct Bulletin {
    /// Other sites' notices and their edition, unless the node has that.
    pub elsewhere: Option<(u64, Notices)>,
    /// Those of its own that an administrator has ended.
    pub ended: Vec<Notice>,
    /// Those of all this site's nodes.
    pub here: BTreeSet<Notice>,
}

/// Gives the [`Board`] its clock, its links and its site's own notices.
pub(crate) struct Crier {
    me: SiteId,
    state: Mutex<State>,
}

struct State {
    board: Board,
    nodes: BTreeMap<NodeId, (Instant, BTreeSet<Notice>)>,
    /// Ended, and still given by their nodes.
    ended: BTreeSet<Notice>,
    /// What each link has yet to find room for.
    unsent: HashMap<SiteId, Vec<Message>>,
}

impl State {
    fn own(&self) -> BTreeSet<Notice> {
        self.nodes.values().flat_map(|(_, notices)| notices.difference(&self.ended)).copied().collect()
    }
}

/// A link, for as long as this lasts.
pub(crate) struct Linked<'a>(&'a Crier, SiteId);

impl Crier {
    pub(crate) fn new(me: SiteId) -> Self {
        let (nodes, ended, unsent) = Default::default();
        Self { me, state: State { board: Board::new(me, rand::random()), nodes, ended, unsent }.into() }
    }

    pub(crate) fn link(&self, peer: SiteId, level: Level) -> Linked<'_> {
        if level >= FROM_LEVEL {
            let mut state = self.state.lock();
            state.board.handle_connected(peer);
            state.unsent.insert(peer, Vec::new());
        }
        Linked(self, peer)
    }

    /// Never returns.
    pub(crate) async fn run(&self, marks: &Marks) {
        let began = Instant::now();
        loop {
            tokio::time::sleep(TICK).await;
            let (plan, state) = (marks.plan(), &mut *self.state.lock());
            state.nodes.retain(|_, (heard, _)| heard.elapsed() < NOTICES_LAPSE_AFTER);
            state.ended.retain(|notice| state.nodes.values().any(|(_, given)| given.contains(notice)));
            state.board.handle_own(state.own());
            let rate_to = |peer| plan.peers.get(&peer).map_or(0, |it| it.rate.min(plan.own.rate));
            for (peer, message) in state.board.poll(began.elapsed(), rate_to) {
                state.unsent.entry(peer).or_default().push(message);
            }
            for (peer, unsent) in &mut state.unsent {
                let sent = unsent.iter().take_while(|it| marks.tell_notices(*peer, (*it).clone())).count();
                unsent.drain(..sent);
            }
        }
    }

    pub(crate) fn answer(&self, errand: Errand) -> Bulletin {
        match errand {
            Errand::Trade(node, notices, edition) => {
                let mut state = self.state.lock();
                let ended = notices.intersection(&state.ended).copied().collect();
                state.nodes.insert(node, (Instant::now(), notices));
                let board = &state.board;
                let elsewhere = (edition != Some(board.edition)).then(|| (board.edition, board.elsewhere()));
                Bulletin { elsewhere, ended, here: state.own() }
            }
            Errand::End(site, notice) => {
                self.end(site, notice);
                Bulletin::default()
            }
        }
    }

    fn end(&self, site: SiteId, notice: Notice) {
        let mut state = self.state.lock();
        if site == self.me {
            state.ended.insert(notice);
        } else if let Some(source) = state.board.source_of(site) {
            state.unsent.entry(source).and_modify(|unsent| unsent.push(Message::End(site, notice)));
        }
    }
}

impl Linked<'_> {
    pub(crate) fn hear(&self, message: Message) {
        let ended = self.0.state.lock().board.handle_message(self.1, message);
        if let Some((site, notice)) = ended {
            self.0.end(site, notice);
        }
    }
}

impl Drop for Linked<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.board.handle_disconnected(self.1);
        state.unsent.remove(&self.1);
    }
}

impl Wan {
    /// Gives all of this node's notices. `None` if the site has no gateway just now.
    pub async fn trade_notices(&self, own: BTreeSet<Notice>, edition: Option<u64>) -> Option<Bulletin> {
        self.run_errand(Errand::Trade(self.0.net.node(), own, edition)).await
    }

    /// Asks `site` to end one of its notices. The word is lost if a link or a gateway on its way ends.
    pub async fn end_notice(&self, site: SiteId, notice: Notice) {
        self.run_errand(Errand::End(site, notice)).await;
    }

    async fn run_errand(&self, errand: Errand) -> Option<Bulletin> {
        match tokio::time::timeout(NOTICES_LAPSE_AFTER / 4, self.ask(Question::Notices(errand))).await {
            Ok(Some(Answer::Notices(bulletin))) => Some(bulletin),
            _ => None,
        }
    }
}
