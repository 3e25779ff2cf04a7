//! Keeps the jobs to the [rules for links](crate::metered).
//!
//! A job that may not ask a site passes it over, as if that were away. When the terms change, all that is wanted is looked at again.

use hawser_content::Blob;
use hawser_model::SiteId;

use super::{Actions, Puller};
use crate::fetch::class::Class;
use crate::fetch::job::{Job, Wanted};
use crate::metered::Terms;

impl Actions {
    pub(super) fn note_fetched(&mut self, from: SiteId, job: &Job, blob: &Blob) {
        self.fetched.extend(job.wanted.as_ref().map(|it| ((from, it.folder, it.user), blob.len() as u64)));
    }
}

impl Puller {
    pub fn handle_terms(&mut self, terms: Terms) {
        self.terms = terms;
        for site in Vec::from_iter(self.peers.keys().copied().filter(|it| self.terms.standing.is_shut(*it))) {
            self.withdraw_from(site);
        }
        let barred = self.jobs.iter().filter_map(|(key, job)| {
            Some((*key, (job.file, job.source().filter(|source| self.is_barred(job, *source))?)))
        });
        self.leave_sources(barred.collect());
        self.handle_unknown_changes();
        self.handle_new_source();
    }

    pub fn terms(&mut self) -> &mut Terms {
        &mut self.terms
    }

    /// `hawser fetch` gets a file that would wait, but not through a pause or beyond the budget.
    pub(super) fn is_barred(&self, job: &Job, source: SiteId) -> bool {
        let waits = |it: &Wanted| self.terms.waits(it.seen, it.folder, source) || self.is_in_vain(it, source);
        self.terms.standing.is_shut(source)
            || job.class != Class::Urgent && job.wanted.as_ref().is_some_and(waits)
    }

    /// A rule may keep a file at its author for weeks, and asking others for it all that time would use their budgets up.
    /// So over a dear link it is sought only once the primary has it, or by a primary that cannot reach the author.
    fn is_in_vain(&self, wanted: &Wanted, source: SiteId) -> bool {
        let (standing, plan, author) = (&self.terms.standing, &self.plan, wanted.author);
        let Some(rules) = standing.others.get(&author).filter(|_| !wanted.stored && source != author) else {
            return false;
        };
        let is_dear_there = plan.is_slow(source) || standing.others.contains_key(&source);
        let is_dear = match plan.me == plan.primary {
            true => is_dear_there && self.peers.contains_key(&author),
            false => is_dear_there || plan.is_slow(plan.me) || standing.own != Default::default(),
        };
        is_dear
            && (rules.paused
                || rules.budget.is_some() && !rules.unmetered
                || self.terms.waits(wanted.seen, wanted.folder, author))
    }

    /// Whether to take it on as [`Class::Used`] at once. A small save that is fresh has a quicker way.
    pub(super) fn goes_first(&self, wanted: &Wanted) -> bool {
        self.terms.is_first(wanted.folder, wanted.author)
            && self.has_room(Class::Used)
            && self.intake.fresh.class_of(wanted) != Some(Class::FreshSmall)
    }
}
