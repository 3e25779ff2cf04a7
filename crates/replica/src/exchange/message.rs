//! What two sites say to each other about their logs.

use hawser_model::{Csn, Tenure};
use hawser_tree::Digest;
use serde::{Deserialize, Serialize};

use crate::{Batch, Chain, Signature, Term, Vector, transfer};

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
    /// Our commit logs differ, and this is mine.
    Forked(Claim),
    /// Mine prevails. This is its chain at some points, newest first, so that you can find where yours parts.
    Landmarks(Vec<(Csn, Chain)>),
}

/// Where a site's commit log ends, with the proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Its highest CSN.
    pub csn: Csn,
    /// Its commit chain there.
    pub chain: Chain,
    /// A primary's signature on those.
    pub signature: Option<(Signature, Term)>,
    /// The lowest CSN to which it could return.
    pub floor: Csn,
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
    /// Whom it takes for the primary.
    pub tenure: Option<Tenure>,
    /// It has a link to that site, which agrees.
    pub reaches_primary: bool,
    /// It is the primary site, and is committing.
    pub committing: bool,
}
