//! Names for the sites and users in a report.

use std::collections::HashMap;

use hawser_model::{SiteId, UNKNOWN_USER};
use hawser_tree::{Stamp, View};
use nix::unistd::User;

use crate::Deed;

/// No account can have this name.
const UNKNOWN_NAME: &str = "(unknown)";

/// Remembers users' names for one report, since looking one up may ask a directory server.
#[derive(Default)]
pub(crate) struct Who(HashMap<u32, Option<String>>);

impl Who {
    /// As this machine knows the number.
    pub(crate) fn user(&mut self, uid: u32) -> Option<String> {
        if uid == UNKNOWN_USER {
            return Some(UNKNOWN_NAME.into());
        }
        self.0.entry(uid).or_insert_with(|| Some(User::from_uid(uid.into()).ok()??.name)).clone()
    }

    pub(crate) fn deed(&mut self, view: &View, by: Stamp) -> Deed {
        Deed {
            site: site_name(view, by.site),
            uid: by.uid,
            user: self.user(by.uid),
            time: by.time().to_string(),
        }
    }
}

/// The user with this name or number.
pub fn uid_of(text: &str) -> Result<u32, &'static str> {
    if text == UNKNOWN_NAME {
        return Ok(UNKNOWN_USER);
    }
    let by_name = || Some(User::from_name(text).ok()??.uid.as_raw());
    text.parse().ok().or_else(by_name).ok_or("this machine has no such user; give the number")
}

pub(crate) fn site_name(view: &View, site: SiteId) -> String {
    view.member(site).map_or_else(|| site.to_string(), |member| member.name.to_string())
}

/// Eight digits that stand for `what`, for a person to type.
pub(crate) fn short_id(what: &impl serde::Serialize) -> String {
    format!("{:08x}", short_number(what))
}

/// The number that those spell.
pub(crate) fn short_number(what: &impl serde::Serialize) -> u32 {
    (digest(what) >> 32) as u32
}

/// A number that stands for `what`.
pub(crate) fn digest(what: &impl serde::Serialize) -> u64 {
    let hash = blake3::hash(&hawser_model::codec::encode(what));
    u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
