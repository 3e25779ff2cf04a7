//! What two sites do when their commit logs differ.
//!
//! Each shows the signature on the end of its log. The one whose term is the greater sends *landmarks*, at
//! doubling distances, and the other gives way as far as the newest that it shares. So it takes back at most
//! twice as many commits as it must, and those that were right return unchanged.

use hawser_model::Csn;

use super::feed::Keys;
use super::{Claim, Message};
use crate::chain::Statement;
use crate::log::segment::Commits;
use crate::{Chain, Command, Log, Term};

/// One for each power of two, and the floor.
const MAX_LANDMARKS: usize = u64::BITS as usize + 1;

/// How far that has come with one peer.
#[derive(Default)]
pub(super) struct Fork {
    /// The term that this site has shown. If it rises, the outcome may be another.
    claimed: Option<Term>,
    guided: bool,
    /// The peer's, with its term if that is proven.
    theirs: Option<(Claim, Option<Term>)>,
    /// What this site is to do about it.
    verdict: Option<(Term, Csn)>,
}

impl Fork {
    pub fn handle_claim(&mut self, log: &Log, claim: Claim) {
        let genesis = log.view.genesis();
        let proven = claim.signature.filter(|(signature, term)| {
            Statement::Commits(claim.csn, claim.chain, *term).is_signed(
                genesis.fleet,
                &genesis.primary.key,
                *signature,
            )
        });
        (self.theirs, self.verdict) = (Some((claim, proven.map(|(_, term)| term))), None);
        self.guided = false;
    }

    /// If none is shared, the logs part before what one of the sites has kept. If that is the peer, this site
    /// goes back to before the peer's log, and so will adopt a state. Otherwise the alarm stays.
    pub fn handle_landmarks(&mut self, log: &Log, landmarks: &[(Csn, Chain)]) {
        let Some((_, Some(term))) = self.theirs else { return };
        let (least, landmarks) = (log.point_of_no_return(), &landmarks[..landmarks.len().min(MAX_LANDMARKS)]);
        let shared =
            landmarks.iter().find(|(csn, chain)| *csn >= least && log.chain_at(*csn) == Some(*chain));
        let beneath = landmarks.last().filter(|(csn, _)| *csn > least).map(|(csn, _)| Csn(csn.0 - 1));
        self.verdict = shared.map(|(csn, _)| *csn).or(beneath).map(|keep| (term, keep));
    }

    pub fn poll_message(&mut self, log: &Log, keys: Keys) -> Option<Message> {
        if self.claimed.replace(log.head.term) != Some(log.head.term) {
            self.guided = false;
            let (csn, chain) = (log.csn(), log.head.chain);
            let kept = Commits::ending_at(log.rows, csn).and_then(|segment| segment.signature);
            let signature = kept.or_else(|| keys.sign_commits(log, csn, chain));
            return Some(Message::Forked(Claim { csn, chain, signature, floor: log.point_of_no_return() }));
        }
        let (theirs, _) =
            self.theirs.as_ref().filter(|(_, term)| !self.guided && *term < Some(log.head.term))?;
        self.guided = true;
        let (top, floor) = (log.csn().min(theirs.csn).0, log.floor().max(theirs.floor).0);
        let below =
            (0..u64::BITS).map_while(|power| top.checked_sub((1 << power) - 1).filter(|csn| *csn > floor));
        let landmark = |csn| Some((Csn(csn), log.chain_at(Csn(csn))?));
        Some(Message::Landmarks(below.chain([floor]).filter_map(landmark).collect()))
    }

    /// The command with which this site gives way, if it must.
    pub fn verdict(&self, log: &Log) -> Option<Command> {
        self.verdict
            .filter(|(term, _)| *term > log.head.term)
            .map(|(term, keep)| Command::GiveWay { term, keep })
    }
}
