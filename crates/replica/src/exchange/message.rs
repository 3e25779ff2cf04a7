//! What two sites say to each other about their logs.

use hawser_model::{Added, Csn, SiteId, Tenure};
use hawser_tree::Digest;
use serde::{Deserialize, Serialize};

use super::{Horizon, Stance};
use crate::{Batch, Chain, Claim, Term, Vector, transfer};

/// No honest message is longer, encoded. Most are under 16 KiB, but one entry can pass 1 MiB.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// One message. They must arrive in order, or else the link must be reported as lost; repeats do no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// What I have. The first message on a link, and again when the peer could use the news.
    Status(Status),
    /// Send me what I lack.
    Pull {
        /// Counts my pulls on this link.
        number: u64,
        /// And go on sending, as you get more.
        follow: bool,
    },
    /// Some of what you lack.
    Batch(Batch),
    /// That is all that I have for this pull.
    CaughtUp(u64),
    /// About my state. Whoever drives the exchange answers it, with [`transfer::answer`].
    Question(transfer::Question),
    /// To your question.
    Answer(transfer::Answer),
    /// Our logs cannot be joined, so one of us must adopt the other's state. Sent again when it changes.
    Rift {
        /// Mine.
        stance: Stance,
        /// Our commits differ.
        is_fork: bool,
    },
    /// There is a later primary than you know of.
    Tenure(Claim),
    /// I have dropped a link to you for this reason, or that is over.
    Refused(Option<String>),
    /// The entries up to here are a backlog, and not fresh.
    Backlog(Horizon),
}

/// What a site has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Counts the statuses on this link.
    pub number: u64,
    /// Its highest CSN.
    pub csn: Csn,
    /// Its commit chain there.
    pub chain: Chain,
    /// In which that was signed.
    pub term: Term,
    /// The entries that it holds, for the origins that have advanced since its last status.
    pub held: Vector,
    /// See [`crate::Log::floor`].
    pub floor: Csn,
    /// Its tree's, if that shows all that its commits give and nothing else.
    pub digest: Option<Digest>,
    /// Its committed state is not the one that a primary has signed.
    pub has_diverged: bool,
    /// Whom it takes for the primary.
    pub tenure: Option<Tenure>,
    /// It has a link to that site, which agrees.
    pub reaches_primary: bool,
    /// It is the primary site, and is committing.
    pub committing: bool,
    /// The office that it follows instead of the primary: its feeder if it reaches that, and otherwise its hub.
    #[serde(with = "Added::<5284>")]
    pub hub: Option<SiteId>,
}
