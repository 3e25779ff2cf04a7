//! The fleet's authority, its certificates and its invitations. `docs/security.md` gives the reasons.
//!
//! ```text
//! fleet authority        its secret is held by the primary site
//!   └─ site authority    may certify names under `SITE.hawser` only; held by that site's nodes
//!        └─ node         `NODE.SITE.hawser`; made afresh each time the node starts
//! ```
//!
//! Nothing here touches a disk, a socket or a clock.

mod certificate;
mod credentials;
mod secret;
mod signer;
mod tls;
mod token;

pub use credentials::Credentials;
pub use signer::{Certificates, Signer};
pub use tls::{Identity, Peer, server_name};
pub use token::{Token, TokenError, TokenId};

/// Why a site cannot act for another.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TrustError {
    /// Only the primary holds the fleet's secret.
    #[error("this site may invite nodes to itself only: ask a node of the primary site to invite to `{0}`")]
    NotPrimary(hawser_model::SiteName),
}
