//! Who changed, moved or deleted what, as far as the caller may know.

use std::time::SystemTime;

use hawser_model::{ACCESS_ACL, AttrChange, DEFAULT_ACL, Name, Time};
use hawser_past::{Changes, Verb};
use hawser_tree::View;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::access::Caller;
use crate::history::kind_name;
use crate::serve::Node;
use crate::status::spell;
use crate::who::Who;

/// The most changes that are listed at once.
pub const MAX_LISTED: usize = 100_000;

/// Which changes to list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogQuery {
    /// Those at or under this path.
    pub path: Vec<Name>,
    /// From this second on.
    pub since: Time,
    /// Only this user's.
    pub user: Option<u32>,
}

/// One change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeReport {
    /// By the clock of the site where it was made.
    pub time: String,
    /// That site.
    pub site: String,
    /// The user who made it.
    pub uid: u32,
    /// That user's name, if this machine knows it.
    pub user: Option<String>,
    /// `created`, `saved`, `moved`, `deleted`, `kept` for a delete that was undone, or `attributes`.
    pub action: String,
    /// `file`, `directory`, `symlink` or `special`.
    pub kind: String,
    /// Its path just before. `None` for a move from where the caller may not look.
    pub path: Option<String>,
    /// Where it was moved to, if the caller may look there.
    pub to: Option<String>,
    /// Which attributes were changed.
    pub attributes: Vec<String>,
}

/// The answer to a [`LogQuery`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeList {
    /// Newest first.
    pub changes: Vec<ChangeReport>,
    /// If the log no longer reaches the time that was asked for: the time after which it lacks nothing.
    pub only_since: Option<Time>,
}

impl Node {
    pub(crate) async fn changes(&self, caller: &Caller, query: &LogQuery) -> Result<ChangeList, String> {
        self.fresh().await?;
        self.wan.await_logged(|_| true).await;
        let rows = self.fresh().await?;
        let list = || {
            let (view, mut who) = (rows.tree(), Who::default());
            let after = Time::from_parts(query.since.parts().0.saturating_sub(1), 0);
            let changes = Changes::read(&rows.log(), &view, &query.path, after, SystemTime::now().into());
            let changes = changes.map_err(|error| error.to_string())?;
            require_known(caller, &view, &query.path, &changes)?;
            let deeds = changes.deeds(&view, caller.as_reader());
            let asked = deeds.filter(|deed| query.user.is_none_or(|uid| uid == deed.by.uid));
            let changes = asked.take(MAX_LISTED).map(|deed| report(&view, deed, &mut who)).collect();
            Ok(ChangeList { changes, only_since: rows.log().reaches_back_to().filter(|it| after < *it) })
        };
        block_in_place(list).map_err(|error: String| format!("{}: {error}", spell(&query.path)))
    }
}

/// Refuses a path that the caller cannot reach now, and has no change to be told of.
pub(crate) fn require_known(
    caller: &Caller,
    view: &View,
    path: &[Name],
    changes: &Changes,
) -> Result<(), String> {
    match caller.resolve(view, path) {
        Err(error) if changes.deeds(view, caller.as_reader()).next().is_none() => Err(error.to_string()),
        _ => Ok(()),
    }
}

/// Where the last thing to have been at `path` was moved, if the caller may know.
pub(crate) fn moved_to(caller: &Caller, rows: &hawser_site::View, path: &[Name]) -> Option<Vec<Name>> {
    let view = rows.tree();
    let changes = Changes::read(&rows.log(), &view, path, Time(0), SystemTime::now().into()).ok()?;
    changes.last_path(&view, caller.as_reader())
}

fn report(view: &View, deed: hawser_past::Deed, who: &mut Who) -> ChangeReport {
    let crate::Deed { site, uid, user, time } = who.deed(view, deed.by);
    let (action, to, fields) = match deed.verb {
        Verb::Created => ("created", None, Vec::new()),
        Verb::Saved => ("saved", None, Vec::new()),
        Verb::Moved(to) => ("moved", to, Vec::new()),
        Verb::Deleted => ("deleted", None, Vec::new()),
        Verb::DeletedInVain => ("kept", None, Vec::new()),
        Verb::Altered(fields) => ("attributes", None, fields),
    };
    let mut attributes = Vec::from_iter(fields.iter().map(|field| field_name(field).to_owned()));
    attributes.dedup();
    let (path, to) = (deed.path.as_deref().map(spell), to.as_deref().map(spell));
    ChangeReport {
        time,
        site,
        uid,
        user,
        action: action.into(),
        kind: kind_name(deed.kind).into(),
        path,
        to,
        attributes,
    }
}

fn field_name(field: &AttrChange) -> &'static str {
    match field {
        AttrChange::Mode(_)
        | AttrChange::LimitMode(_)
        | AttrChange::ModeOfList { .. }
        | AttrChange::ModeFrom(_) => "mode",
        AttrChange::Uid(_) => "owner",
        AttrChange::Gid(_) => "group",
        AttrChange::Mtime(_) => "date",
        AttrChange::Xattr { name, .. } if [ACCESS_ACL, DEFAULT_ACL].contains(&&name[..]) => "access list",
        AttrChange::Xattr { .. } | AttrChange::XattrFrom(_) | AttrChange::Value(_) => "extended attributes",
    }
}
