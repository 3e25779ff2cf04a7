//! The puller with its surroundings: inputs from links and from the site, and outputs back to them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::{Content, Level, ObjectId, Place, Seen, SiteId};
use hawser_replica::Horizon;
use hawser_site::{Site, View};
use hawser_tree::{Event, Relative, Want};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};

use super::class::{ByClass, Class};
use super::job::{Key, Wanted};
use super::log_first::LogFirst;
use super::message::{FileTag, Request, Ticket};
use super::patch::{Rebuild, Rebuilt};
use super::puller::{Arrival, Puller, Recalled, Wants};
use super::queue::Pending;
use super::rebuild::Outcome;
use crate::hubs::Plan;
use crate::metered::{Meter, Standing, Terms};

/// How often timers and the store's list of damage are looked at.
const TICK: Duration = Duration::from_millis(250);

/// One link, among all that there have been to its peer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LinkId {
    pub peer: SiteId,
    pub serial: u64,
}

/// Whatever could come without limit holds a permit.
pub enum Input {
    Connected(LinkId, mpsc::UnboundedSender<Output>),
    Disconnected(LinkId),
    Plan(Plan),
    Answers(LinkId, Vec<(Ticket, Outcome)>, OwnedSemaphorePermit),
    Coming(LinkId, OwnedSemaphorePermit),
    Unmet(LinkId, Pending),
    Hurried(LinkId, FileTag, OwnedSemaphorePermit),
    Cancelled(LinkId, FileTag, OwnedSemaphorePermit),
    News,
    /// How the wants have changed, or `None` if that is not known.
    Changed(Option<Vec<Event>>, OwnedSemaphorePermit),
    Urgent(Vec<ObjectId>, oneshot::Sender<u64>, OwnedSemaphorePermit),
    Used(Vec<ObjectId>, Vec<ObjectId>, OwnedSemaphorePermit),
    Landed(Vec<Wanted>),
    Rebuilt(Key, Rebuilt),
    Recall(Content, oneshot::Sender<Recalled>, OwnedSemaphorePermit),
    /// Asked once a second.
    Arrived(oneshot::Sender<HashMap<SiteId, u64>>),
}

/// Something for a link to do.
pub enum Output {
    Request(Request),
    Returned(Box<Pending>),
}

pub struct Driver {
    site: Site,
    meter: Arc<Meter>,
    standing: watch::Receiver<Standing>,
    puller: Puller,
    links: HashMap<SiteId, (LinkId, mpsc::UnboundedSender<Output>)>,
    arrivals: ByClass<mpsc::UnboundedSender<Arrival>>,
    rebuilds: mpsc::UnboundedSender<(Key, Rebuild)>,
    damaged: u64,
    log_first: LogFirst,
    horizon: watch::Receiver<Horizon>,
}

impl Driver {
    pub fn new(
        site: Site,
        meter: Arc<Meter>,
        arrivals: ByClass<mpsc::UnboundedSender<Arrival>>,
        rebuilds: mpsc::UnboundedSender<(Key, Rebuild)>,
        horizon: watch::Receiver<Horizon>,
    ) -> Self {
        let mut standing = meter.standing();
        standing.mark_changed();
        Self {
            meter,
            standing,
            // One thread fetches everything, and can do without the earlier version of a file.
            puller: Puller::new(site.content().without_waiting()),
            site,
            links: HashMap::new(),
            arrivals,
            rebuilds,
            damaged: 0,
            log_first: LogFirst::default(),
            horizon,
        }
    }

    /// Blocks on the disk. Returns how long the next step may wait for input.
    pub fn step(&mut self, now: Duration, inputs: Vec<Input>) -> Duration {
        inputs.into_iter().for_each(|input| self.handle(now, input));
        let damaged = self.site.content().damage_found();
        if std::mem::replace(&mut self.damaged, damaged) < damaged {
            self.puller.handle_damage();
        }
        // The horizon moves before its entries come, so it is read after them.
        let view = self.site.view();
        if self.horizon.has_changed().is_ok_and(|has| has) || self.log_first.is_short() {
            let horizon = self.horizon.borrow_and_update().clone();
            self.puller.handle_horizon(&horizon);
            let authors = self.log_first.handle_shortfall(now, horizon.shortfall_of(&view.log()));
            let mut long = self.log_first.long_among(&authors, &horizon);
            // Waiting makes one group of a unit's whole backlog, which without stages would stop all saves as it is shown.
            long.retain(|_| view.tree().level() >= Level::STAGED_GROUPS);
            self.puller.handle_entries_coming(authors, long);
        }
        self.follow_rules(&view);
        let actions = self.puller.poll(now, &view);
        self.meter.note_fetched(actions.fetched);
        let requests = actions.requests.into_iter().map(|(peer, request)| (peer, Output::Request(request)));
        let returned =
            actions.returned.into_iter().map(|(peer, pending)| (peer, Output::Returned(pending.into())));
        // A send fails only if its link or this gateway is ending, which undoes the action anyway.
        for (peer, output) in requests.chain(returned) {
            let _ = self.links[&peer].1.send(output);
        }
        for arrival in actions.arrivals {
            let _ = self.arrivals[arrival.class].send(arrival);
        }
        for rebuild in actions.rebuilds {
            let _ = self.rebuilds.send(rebuild);
        }
        if !actions.to_share.is_empty() {
            self.site.share(actions.to_share);
        }
        if actions.poll_again { Duration::ZERO } else { TICK }
    }

    fn follow_rules(&mut self, rows: &View) {
        self.meter.catch_up(rows);
        if self.standing.has_changed().is_ok_and(|has| has) {
            let standing = self.standing.borrow_and_update().clone();
            self.puller.handle_terms(Terms::new(standing, rows));
        }
        self.puller.terms().follow(rows);
    }

    pub fn is_seeking(&self) -> bool {
        self.puller.is_seeking()
    }

    fn handle(&mut self, now: Duration, input: Input) {
        let puller = &mut self.puller;
        match input {
            Input::Connected(link, outputs) => {
                self.links.insert(link.peer, (link, outputs));
                puller.handle_connected(link.peer);
            }
            Input::Disconnected(link)
            | Input::Hurried(link, ..)
            | Input::Cancelled(link, ..)
            | Input::Answers(link, ..)
            | Input::Coming(link, _)
            | Input::Unmet(link, _)
                if self.links.get(&link.peer).is_none_or(|(current, _)| *current != link) => {}
            Input::Disconnected(link) => {
                self.links.remove(&link.peer);
                puller.handle_disconnected(link.peer);
            }
            Input::Plan(plan) => puller.handle_plan(plan),
            Input::Hurried(link, file, _permit) => puller.handle_hurried(now, link.peer, file),
            Input::Cancelled(link, file, _permit) => puller.handle_cancelled(link.peer, file),
            Input::Answers(link, answers, _permit) => {
                for (ticket, outcome) in answers {
                    puller.handle_outcome(now, link.peer, ticket, outcome);
                }
            }
            Input::Coming(link, _permit) => puller.handle_coming(now, link.peer),
            Input::Unmet(link, pending) => puller.handle_unmet(now, link.peer, pending),
            Input::News => puller.handle_news(),
            Input::Changed(Some(events), _permit) => events.into_iter().for_each(|event| match event {
                Event::Wants(object) => puller.handle_changed(object),
                Event::Ashore(_) => puller.handle_news(),
                _ => {}
            }),
            Input::Changed(None, _permit) => puller.handle_unknown_changes(),
            Input::Urgent(objects, reply, _permit) => {
                let _ = reply.send(puller.arrived_bytes(&objects));
                puller.handle_urgent(objects);
            }
            Input::Used(files, folders, _permit) => puller.handle_used(now, files, folders),
            Input::Recall(content, reply, _permit) => drop(reply.send(puller.handle_recall(now, content))),
            Input::Rebuilt(key, rebuilt) => puller.handle_rebuilt(key, rebuilt),
            Input::Arrived(reply) => drop(reply.send(puller.arrived_by_author())),
            Input::Landed(landed) => landed.into_iter().for_each(|wanted| puller.handle_landed(wanted)),
        }
    }
}

impl Wants for View {
    fn after(&self, after: Option<ObjectId>, visit: &mut dyn FnMut(Wanted) -> bool) {
        let view = self.tree();
        view.sought(after).map(|want| wanted(&view, want)).all(visit);
    }

    fn of(&self, object: ObjectId) -> Vec<Wanted> {
        wanted_of(&self.tree(), &object)
    }

    fn of_each(&self, objects: &[ObjectId]) -> Vec<Vec<Wanted>> {
        self.tree().map(objects, wanted_of)
    }

    fn knows(&self, seen: Seen) -> bool {
        self.tree().content_of(seen).is_some()
    }

    fn primary(&self) -> SiteId {
        self.tree().primary()
    }

    fn place(&self, seen: Seen) -> Option<Place> {
        self.tree().place_of(seen)
    }

    fn relatives(&self, seen: Seen) -> Vec<Relative> {
        self.tree().relatives(seen)
    }

    fn pinned_before(&self, later: &Wanted) -> Option<Wanted> {
        let view = self.tree();
        let wants = (view.totals().held_entries > 0).then(|| wanted_of(&view, &later.seen.object))?;
        wants.into_iter().take_while(|it| it.seen != later.seen).find(|it| view.is_pinned(it.seen))
    }
}

fn wanted_of(view: &hawser_tree::View, object: &ObjectId) -> Vec<Wanted> {
    view.sought_of(*object).into_iter().map(|want| wanted(view, want)).collect()
}

fn wanted(
    view: &hawser_tree::View,
    Want { seen, content, base, author, user, lamport, stored, place }: Want,
) -> Wanted {
    const WORTH_A_LOOK_BYTES: u64 = 1 << 20;
    // A save whose rename came late arrives as another file, which has been moved to the name.
    let at_its_name = || (content.size >= WORTH_A_LOOK_BYTES).then(|| view.last_bytes_at(&place))?;
    // A backup is a new file at each save. A larger one shares most of its chunks with the original anyway.
    let is_small = Class::of(content.size) == Class::Small;
    let original = || is_small.then(|| view.bytes_of_original(&place))?;
    let base = base.or_else(at_its_name).or_else(original);
    Wanted { seen, content, base, author, user, lamport, folder: place.parent, stored }
}
