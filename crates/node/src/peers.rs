//! How the site stands with each of the others, and why nothing moves when nothing does.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use hawser_model::{Member, SiteId, Time};
use hawser_replica::Impasse;
use hawser_tree::View;
use hawser_wan::{Contact, Drain, PeerProgress};

use crate::access::Caller;
use crate::home::Home;
use crate::open_files::{ANSWER_LIMIT, Question};
use crate::serve::Node;
use crate::{AlarmKind, PeerReport, SiteReport};

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// While no link comes or goes, the times on disk are this far behind at most.
const WRITE_EVERY: Duration = Duration::from_secs(10);

/// When each site last answered, by this node's clock.
pub(crate) type LastContacts = BTreeMap<SiteId, Time>;

impl Node {
    /// Every node keeps notes, so that they outlast a gateway and a restart.
    pub(crate) async fn remember_contacts(&self, home: &Home) {
        let (mut written, mut written_at) = ((Vec::new(), home.contacts()), Instant::now());
        loop {
            let mut in_touch = self.note_contacts(&self.contact().await.unwrap_or_default());
            in_touch.sort();
            let contacts = self.last_contacts.lock().clone();
            if in_touch != written.0 || contacts != written.1 && written_at.elapsed() >= WRITE_EVERY {
                if let Err(error) = tokio::task::block_in_place(|| home.set_contacts(&contacts)) {
                    tracing::debug!(%error, "cannot record when other sites last answered");
                }
                (written, written_at) = ((in_touch, contacts), Instant::now());
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// The gateway's account of the links. Meanwhile this node learns of the contacts that it has missed.
    pub(crate) async fn contact(&self) -> Option<Contact> {
        tokio::join!(self.wan.contact(), self.compare_notes()).0
    }

    /// A node that was down when a link went has notes that end too early, and its neighbours' do not.
    ///
    /// Ages are traded, since the nodes' clocks may differ. They count from before the question, so that
    /// no time grows later by being passed on.
    async fn compare_notes(&self) {
        let asked = SystemTime::now();
        let answers = self.ask_neighbours::<(SiteId, Duration)>(Question::LastContacts, ANSWER_LIMIT).await;
        let mut notes = self.last_contacts.lock();
        for (site, age) in answers.into_values().flatten() {
            let Some(theirs) = asked.checked_sub(age).map(Time::from) else { continue };
            // Two nodes that both saw a link go differ by up to one look.
            if notes.get(&site).is_none_or(|own| theirs.0 - own.0 > LOOK_EVERY.as_nanos().cast_signed()) {
                notes.insert(site, theirs);
            }
        }
    }

    /// Less those that a clock which has been set back puts in the future.
    pub(crate) fn ages_of_contacts(&self) -> Vec<(SiteId, Duration)> {
        let (notes, now) = (self.last_contacts.lock(), Time::from(SystemTime::now()));
        let age = |time: &Time| u64::try_from(now.0 - time.0).ok().map(Duration::from_nanos);
        notes.iter().filter_map(|(site, time)| Some((*site, age(time)?))).collect()
    }

    /// Returns the sites that answer.
    fn note_contacts(&self, contact: &Contact) -> Vec<SiteId> {
        let (in_touch, now) = ([&contact.connected[..], &contact.on_demand].concat(), SystemTime::now());
        self.last_contacts.lock().extend(in_touch.iter().map(|site| (*site, now.into())));
        in_touch
    }

    /// Fills in all of `report` that concerns other sites.
    pub(crate) fn report_peers(
        &self,
        caller: &Caller,
        view: &View,
        contact: Option<Contact>,
        report: &mut SiteReport,
    ) {
        report.links_unknown = contact.is_none();
        if report.links_unknown {
            report.obstacles.push("no node of this site answers as its gateway just now".to_owned());
        }
        let contact = contact.unwrap_or_default();
        self.note_contacts(&contact);
        report.alarms.extend(crate::levels::alarm(view, contact.unknown_level));
        report.transferring = contact.transferring;
        crate::link::report(view, &contact, report);
        let incoming = contact.progress.incoming;
        if incoming.is_full {
            report.obstacles.push("this site's disk is too full to take other sites' work".to_owned());
        }
        let mut ours = vec![fresh(incoming.bytes, report.incoming_bytes)];
        let mut others: Vec<_> =
            view.members().into_iter().filter(|member| member.id != view.site()).collect();
        others.sort_by(|a, b| a.name.cmp(&b.name));
        for member in others {
            let peer = Peer::new(view, &contact, &member, report);
            let last_contact = self.last_contacts.lock().get(&member.id).copied();
            let obstacle = peer.obstacle(incoming.is_full).filter(|_| !report.links_unknown);
            report.obstacles.extend(obstacle.iter().map(|obstacle| format!("{}: {obstacle}", member.name)));
            ours.push(peer.progress.entries_in);
            ours.extend(peer.drains().into_iter().filter(|_| peer.is_primary));
            report.alarms.extend(peer.impasse.iter().map(|impasse| {
                let kind = match impasse {
                    Impasse::Fork => AlarmKind::Forked,
                    Impasse::Gap => AlarmKind::OlderThanLog,
                    Impasse::RefusedHere(_) | Impasse::RefusedThere(_) => AlarmKind::Refused,
                };
                kind.because(format!("nothing is traded with {}: {impasse}", member.name))
            }));
            if contact.twins.contains(&member.id) {
                report.alarms.push(AlarmKind::SiteRunsTwice.because(format!(
                    "two copies of {} are running, such as a restored backup and the machine that it was taken from. \
                     Have people stop working on one, run `hawser wait` on it, and then switch it off for good",
                    member.name
                )));
            }
            let differing = contact.diverged.get(&member.id);
            let trouble = contact.troubles.get(&member.id);
            let since = trouble.and_then(|it| SystemTime::now().checked_sub(Duration::from_secs(it.seconds)));
            report.peers.push(PeerReport {
                site: member.name.to_string(),
                connected: peer.is_connected && trouble.is_none(),
                link_problem: trouble.map(|it| it.reason.clone()),
                link_problem_since: since.map(|time| Time::from(time).to_string()),
                on_demand: peer.is_on_demand,
                forked: peer.impasse == Some(Impasse::Fork),
                diverged: differing.is_some(),
                differing_paths: differing.filter(|_| caller.is_administrator()).cloned().unwrap_or_default(),
                last_contact: last_contact.map(|time| time.to_string()),
                entries_to_send: peer.entries_out.map(|drain| drain.left),
                entries_to_receive: peer.progress.entries_in.left,
                bytes_to_send: peer.bytes_out.map(|drain| drain.left),
                bytes_to_receive: peer.bytes_in.left,
                catch_up_seconds: Drain::seconds_for_all(peer.drains())
                    .filter(|_| obstacle.is_none() && peer.is_in_touch),
                obstacle,
                release: view.release_of(member.id).map(|release| release.to_string()),
                out_of_touch: !peer.is_in_touch,
            });
        }
        report.remaining_bytes = ours[0].left;
        let moving = ours[0].left.saturating_sub(contact.progress.put_off_bytes);
        report.bytes_per_second = ours[0].seconds.map_or(0, |seconds| moving / seconds.max(1));
        let is_cut_off = !view.is_primary() && !is_in_touch(view, &contact, view.primary());
        report.catch_up_seconds = Drain::seconds_for_all(ours).filter(|_| report.usable && !is_cut_off);
    }
}

/// Whether what `site` saves is heard of here at once: from itself, or through the primary.
fn is_in_touch(view: &View, contact: &Contact, site: SiteId) -> bool {
    let is_heard = |site| {
        contact.connected.contains(&site)
            && !contact.impasses.contains_key(&site)
            && contact.progress.peers.get(&site).is_some_and(|peer| peer.is_heard)
    };
    let answers = contact.connected.contains(&site) || contact.on_demand.contains(&site);
    is_heard(site) || answers && !contact.impasses.contains_key(&site) && is_heard(view.primary())
}

/// The gateway's account is a second old, and `now` is an upper bound that is not.
fn fresh(drain: Drain, now: u64) -> Drain {
    Drain { left: if drain.left == 0 { now } else { drain.left.min(now) }, ..drain }
}

struct Peer {
    is_primary: bool,
    is_connected: bool,
    is_on_demand: bool,
    is_in_touch: bool,
    impasse: Option<Impasse>,
    /// The primary has no link either, so nothing can be relayed through it.
    is_only_source: bool,
    progress: PeerProgress,
    entries_out: Option<Drain>,
    bytes_out: Option<Drain>,
    bytes_in: Drain,
}

impl Peer {
    fn new(view: &View, contact: &Contact, member: &Member, site: &SiteReport) -> Self {
        let progress = contact.progress.peers.get(&member.id).copied().unwrap_or_default();
        let (primary, said) = (view.primary(), progress.bytes_out.map(|wait| wait.bytes));
        let (is_primary, is_in_touch) = (member.id == primary, is_in_touch(view, contact, member.id));
        // What the primary lacks is known here without asking it.
        let known = |told: Option<Drain>, now| {
            if is_primary { Some(fresh(told.filter(|_| is_in_touch).unwrap_or_default(), now)) } else { told }
        };
        Self {
            is_primary,
            is_in_touch,
            is_connected: contact.connected.contains(&member.id),
            is_on_demand: contact.on_demand.contains(&member.id),
            impasse: contact.impasses.get(&member.id).cloned(),
            is_only_source: !contact.connected.contains(&primary),
            entries_out: known(progress.entries_out, site.tentative_entries),
            bytes_out: known(said, site.outgoing_bytes),
            bytes_in: fresh(progress.bytes_in, view.awaited_from(member.id)),
            progress,
        }
    }

    fn answers(&self) -> bool {
        self.is_connected || self.is_on_demand
    }

    fn drains(&self) -> Vec<Drain> {
        let known = [Some(self.progress.entries_in), Some(self.bytes_in), self.entries_out, self.bytes_out];
        known.into_iter().flatten().collect()
    }

    fn obstacle(&self, is_full_here: bool) -> Option<String> {
        let is_stalled = |drain: Drain| drain.left > 0 && drain.is_stalled;
        let words = if let Some(impasse) = &self.impasse {
            return Some(impasse.to_string());
        } else if self.is_primary && !self.is_connected {
            "there is no link to the primary, so what is saved here stays tentative"
        } else if !self.answers()
            && self.bytes_in.left > 0
            && (self.is_only_source || self.bytes_in.is_stalled)
        {
            "there is no link to it, and no other site has supplied what was saved there"
        } else if !self.answers() && self.entries_out.is_some_and(|drain| drain.left > 0) {
            "there is no link to it, so it may lack the latest changes"
        } else if self.progress.is_holding_commits {
            "it has restarted, and commits nothing until it has heard from the other sites"
        } else if self.progress.bytes_out.is_some_and(|wait| wait.is_full) {
            "its disk is too full to take other sites' work"
        } else if self.is_connected && is_stalled(self.bytes_in) && !is_full_here {
            "the link is up, but what was saved there is not arriving; other files may be ahead of it"
        } else if self.is_connected && self.bytes_out.is_some_and(is_stalled) {
            "the link is up, but its backlog is not shrinking"
        } else {
            return None;
        };
        Some(words.to_owned())
    }
}
