//! What this site shows of the replicated objects. That depends on whose bytes are here and on local locks,
//! so it may differ between sites, and between releases. What may not is in [`hawser_rules`].

pub(crate) mod adopted;
pub(crate) mod alive;
pub(crate) mod awaited;
pub(crate) mod choice;
pub(crate) mod companion;
pub(crate) mod conflict_name;
pub(crate) mod decoded;
pub(crate) mod depth;
pub(crate) mod edited_attrs;
pub(crate) mod face;
pub(crate) mod frozen;
pub(crate) mod guard;
pub(crate) mod held;
pub(crate) mod hidden;
pub(crate) mod index;
mod lapses;
pub(crate) mod legacy;
pub(crate) mod listing;
pub(crate) mod lock_name;
pub(crate) mod locked_names;
pub(crate) mod log_note;
pub(crate) mod missing;
pub(crate) mod record;
pub(crate) mod renamed;
pub(crate) mod rights_ahead;
pub(crate) mod shared;
pub(crate) mod sides;
pub(crate) mod withdrawn;
