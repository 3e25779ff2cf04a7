//! Asking for a job's blobs, and acting on the answers.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::time::Duration;

use hawser_content::{Error, MAX_BLOB_BYTES};
use hawser_model::SiteId;

use super::Puller;
use crate::fetch::class::Class;
use crate::fetch::job::Key;
use crate::fetch::message::{Ask, Request, Ticket};
use crate::fetch::rebuild::Outcome;

impl Puller {
    /// A link's part and the puller's in one.
    #[cfg(test)]
    pub fn handle_answer(
        &mut self,
        now: Duration,
        from: SiteId,
        ticket: Ticket,
        answer: crate::fetch::message::Answer,
    ) {
        if let Some(ask) = self.peers.get(&from).and_then(|peer| peer.asked(ticket)) {
            self.handle_outcome(now, from, ticket, Outcome::of(&self.store, ask, answer));
        }
    }

    pub fn handle_outcome(&mut self, now: Duration, from: SiteId, ticket: Ticket, outcome: Outcome) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let was_silent = peer.is_silent;
        let Some(ask) = peer.answer(now, ticket) else { return };
        let (file, id) = (ask.file(), ask.id);
        let is_void = peer.was_withdrawn(file, ticket) && matches!(outcome, Outcome::Lack);
        let outcome = if is_void { Outcome::Withdrawn } else { outcome };
        if was_silent {
            self.handle_new_source();
        }
        let keys = match self.in_flight.entry(id) {
            Entry::Occupied(flight) if flight.get().0 == from => Some(flight.remove().1),
            _ => None,
        };
        // An answer that had been given up on has cost the link as much as any other.
        let keys = match (keys, &outcome) {
            (Some(keys), _) => keys,
            (None, Outcome::Blob(blob)) => match self.by_file.get(&file) {
                Some(&key) => vec![key],
                None => return self.keep_for_later(from, file, blob.blob()),
            },
            (None, _) => return,
        };
        for key in keys {
            self.apply(now, from, key, &outcome);
            self.go_on(key);
        }
    }

    /// The peer has not answered, but is still working on it.
    pub fn handle_coming(&mut self, now: Duration, from: SiteId) {
        self.peers.entry(from).and_modify(|peer| peer.heard_at = now);
    }

    fn apply(&mut self, now: Duration, from: SiteId, key: Key, outcome: &Outcome) {
        let Some(job) = self.jobs.get_mut(&key) else { return };
        match outcome {
            Outcome::Blob(checked) => match job.assembly.accept_checked(checked) {
                Ok(()) => {
                    let blob = checked.blob();
                    job.route.tried.clear();
                    job.advanced_at = now;
                    job.fetched_bytes += blob.len() as u64;
                    self.actions.note_fetched(from, job, blob);
                    if job.wanted.is_some_and(|wanted| wanted.class() == Class::Large) {
                        self.actions.to_share.extend((blob.level() == 0).then_some(blob.id));
                        self.actions.to_share.extend(job.assembly.take_finished_lists());
                    }
                    let file = job.file;
                    match job.assembly.is_patched(blob.id) {
                        // To a peer's wish, this blob would say that there are no more patches.
                        true => self.parked.judge_again(file),
                        false => self.pass_on(file, blob),
                    }
                }
                Err(error @ Error::Invalid { .. }) => self.apply(now, from, key, &Outcome::Bad(error)),
                Err(error) => {
                    job.assembly.retry();
                    self.pause(now, &error);
                }
            },
            Outcome::Bad(error) => {
                tracing::warn!(peer = %from, %error, "a peer sent bad content");
                self.pass_over(key, from);
            }
            Outcome::Patch(offer) => self.take_offer(key, from, offer),
            Outcome::Lack => {
                if !self.break_off_patch(key, from) {
                    self.pass_over(key, from);
                }
            }
            Outcome::Withdrawn => job.assembly.retry(),
            Outcome::NoBase => {
                job.assembly.forget_base();
                job.assembly.retry();
            }
        }
    }

    /// `peer` has failed to supply something that the job asked for.
    fn pass_over(&mut self, key: Key, peer: SiteId) {
        let Some(job) = self.jobs.get_mut(&key) else { return };
        job.assembly.retry();
        if job.source() != Some(peer) {
            return self.go_on(key);
        }
        job.route.tried.push(peer);
        self.leave_source(key);
    }

    pub(super) fn leave_source(&mut self, key: Key) {
        self.leave_line(key);
        if let Some(job) = self.jobs.get_mut(&key) {
            job.route.source = None;
            // Whether it is safe to keep them waiting depends on the source.
            let file = job.file;
            self.parked.judge_again(file);
        }
        self.sourceless.push(key);
    }

    /// Stops counting on anything from `site`.
    pub(super) fn withdraw_from(&mut self, site: SiteId) {
        let lost = self.in_flight.extract_if(|_, (asked, _)| *asked == site).flat_map(|(_, (_, keys))| keys);
        let its_own = self.jobs.iter().filter(|(_, job)| job.source() == Some(site)).map(|(&key, _)| key);
        for key in lost.chain(its_own).collect::<BTreeSet<_>>() {
            self.pass_over(key, site);
        }
    }

    pub(super) fn pass_over_the_silent(&mut self, now: Duration) {
        let overdue = self.peers.iter().filter(|(_, peer)| peer.is_overdue(now));
        for site in overdue.map(|(&site, _)| site).collect::<Vec<_>>() {
            tracing::debug!(peer = %site, "no answers about content for a while; asking others");
            self.withdraw_from(site);
            self.peers.entry(site).and_modify(|peer| peer.is_silent = true);
        }
    }

    pub(super) fn ask_all(&mut self, now: Duration, primary: SiteId) {
        let space = match self.store.space() {
            Ok(space) => space,
            Err(error) => return self.pause(now, &error),
        };
        let asked_bytes: u64 = self.peers.values().map(|peer| peer.asked_bytes()).sum();
        let mut disk_bytes = space.incoming_bytes.saturating_sub(asked_bytes + MAX_BLOB_BYTES as u64);
        self.make_room(now, disk_bytes == 0 && asked_bytes == 0);
        let sites: Vec<SiteId> = self.peers.keys().copied().collect();
        for class in Class::ALL {
            for &site in &sites {
                let mut asks = Vec::new();
                if let Err(error) = self.ask(now, site, primary, class, &mut disk_bytes, &mut asks) {
                    self.pause(now, &error);
                }
                if !asks.is_empty() {
                    self.actions.requests.push((site, Request::Blobs(class, asks)));
                }
            }
        }
    }

    /// Fills one peer's window for one class. What the disk has no room for is not asked for.
    fn ask(
        &mut self,
        now: Duration,
        site: SiteId,
        primary: SiteId,
        class: Class,
        disk_bytes: &mut u64,
        asks: &mut Vec<Ask>,
    ) -> Result<(), Error> {
        while let Some(peer) = self.peers.get_mut(&site)
            && let Some((max_blobs, max_bytes)) = peer.room(class)
            && let Some(&(turn, key)) = peer.ready[class].first()
            && (*disk_bytes > 0 || matches!(key, Key::Repair(_)))
        {
            peer.ready[class].remove(&(turn, key));
            let job = self.jobs.get_mut(&key).expect("a job leaves its line when it ends");
            let relayed = job.relayed(primary);
            let window = peer.file_window_bytes().saturating_sub(job.assembly.requested_bytes());
            let needed = match job.settling && job.class != Class::Urgent {
                true => job.assembly.request_way_in(),
                false => job.assembly.request(max_blobs, max_bytes.min(window).min(*disk_bytes + 1)),
            };
            if needed.is_empty() {
                continue;
            }
            // Taking a file on has looked for its top already.
            let just_sought = Some(job.file).filter(|_| !job.begun && job.started_at == now);
            job.begun = true;
            let (mut result, mut awaited) = (Ok(()), Vec::new());
            for id in needed {
                match if just_sought == Some(id.into()) { Ok(false) } else { job.assembly.find(id) } {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(error) => result = Err(error),
                }
                let (asked, keys) = self.in_flight.entry(id).or_insert_with(|| {
                    if peer.has_been_asked(id) {
                        return (site, Vec::new());
                    }
                    let part_of = Some(job.file).filter(|&file| file != id.into());
                    let (ask, bytes) = (
                        Ask {
                            id,
                            part_of,
                            hint: job.assembly.hint(id),
                            relayed,
                            wish: job.assembly.wish_for(id).cloned().map(Box::new),
                        },
                        job.assembly.cost_bytes(id),
                    );
                    *disk_bytes = disk_bytes.saturating_sub(bytes);
                    peer.ask(now, ask.clone(), class, bytes);
                    asks.push(ask);
                    (site, Vec::new())
                });
                // A large file's rank would stay too high long after that ask had been answered.
                let counts = job.class != Class::Large || keys.iter().any(|other| *other != key);
                awaited.extend(counts.then_some((*asked, id)));
                if !keys.contains(&key) {
                    keys.push(key);
                }
            }
            if result.is_err() {
                job.assembly.retry();
            }
            let rank = awaited.iter().filter_map(|(site, id)| self.peers.get(site)?.rank_of_ask(*id)).max();
            if let Some(rank) = rank.filter(|rank| *rank > job.route.rank.max(job.route.shared_rank)) {
                job.route.shared_rank = rank;
                self.parked.judge_again(job.file);
            }
            self.go_on(key);
            result?;
        }
        Ok(())
    }
}
