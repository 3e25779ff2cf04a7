//! The node's part in `.hawser` on the mount: old versions' bytes, the files of `unread`, and the text of `status.txt`.
//!
//! That text is for people who have only the share. Like the command line, it names only what its reader could find by listing.

use std::sync::{Arc, Weak};

use hawser_content::Pin;
use hawser_fs::{Errand, Steward, UnreadEntry};
use hawser_model::{Content, Kind, Name};
use hawser_tree::{Ino, View};
use tokio::sync::{Semaphore, watch};
use tokio::task::block_in_place;

use crate::access::Caller;
use crate::conflicts::{Visible, summary};
use crate::serve::Node;
use crate::status::spell;
use crate::who::{Who, site_name};

const LINES_A_SECTION: usize = 500;

/// So many reports of a kind are made at once. Further readers wait, and take no thread or memory meanwhile.
const AT_ONCE: usize = 8;

pub(crate) struct AnnexSteward {
    node: Weak<Node>,
    statuses: Arc<Semaphore>,
    listings: Arc<Semaphore>,
    lookups: Arc<Semaphore>,
}

impl AnnexSteward {
    pub fn new(node: &Arc<Node>) -> Self {
        let [statuses, listings, lookups] = [(); 3].map(|()| Arc::new(Semaphore::new(AT_ONCE)));
        Self { node: Arc::downgrade(node), statuses, listings, lookups }
    }

    /// The turn begins once the site has answered, so that without a majority all readers are refused together.
    fn run_in_turn<T: Send + 'static, F>(
        &self,
        turns: &Arc<Semaphore>,
        work: impl FnOnce(Arc<Node>) -> F + Send + 'static,
    ) -> Errand<T>
    where
        F: Future<Output = Result<T, String>> + Send + 'static,
    {
        let turns = turns.clone();
        self.run(|node| async move {
            node.fresh().await?;
            let _turn = turns.acquire().await;
            work(node).await
        })
    }

    /// On a task of its own, so that none of it runs on a thread that serves the mount.
    fn run<T: Send + 'static, F>(&self, work: impl FnOnce(Arc<Node>) -> F) -> Errand<T>
    where
        F: Future<Output = Result<T, String>> + Send + 'static,
    {
        let mut task = tokio::task::JoinSet::from_iter(self.node.upgrade().map(work));
        Box::pin(async move { task.join_next().await.and_then(Result::ok).ok_or("the node is stopping")? })
    }
}

impl Steward for AnnexSteward {
    fn recall(&self, content: Content) -> Errand<Pin> {
        self.run(|node| async move {
            node.wan.recall(content, &watch::Sender::default()).await.map_err(|error| error.to_string())
        })
    }

    fn status(&self, uid: u32, groups: Vec<u32>) -> Errand<String> {
        let caller = Caller { uid, groups };
        self.run_in_turn(&self.statuses, |node| async move { node.status_text(&caller).await })
    }

    fn unread_names(&self, uid: u32, groups: Vec<u32>, folder: Vec<Name>) -> Errand<Vec<(Name, Kind)>> {
        let caller = Caller { uid, groups };
        self.run_in_turn(&self.listings, |node| async move { node.unread_names(&caller, &folder).await })
    }

    fn unread_entry(&self, uid: u32, groups: Vec<u32>, path: Vec<Name>) -> Errand<Option<UnreadEntry>> {
        let caller = Caller { uid, groups };
        self.run_in_turn(&self.lookups, |node| async move { node.unread_entry(&caller, &path).await })
    }
}

impl Node {
    async fn status_text(&self, caller: &Caller) -> Result<String, String> {
        let (conflicts, notices) =
            (self.list_conflicts(caller, &[]).await?, self.notices(caller, &[]).await?);
        let unread = self.unread_folders(caller, &[]).await?;
        let (contact, unsaved) = (self.wan.contact().await.unwrap_or_default(), self.unsaved().await);
        let rows = self.fresh().await?;
        Ok(block_in_place(|| {
            let (view, log) = (rows.tree(), rows.log());
            let (site, primary) = (site_name(&view, view.site()), site_name(&view, view.primary()));
            let mut lines = vec![match contact.connected.contains(&view.primary()) {
                _ if view.is_primary() => format!("This is {site}, the primary site."),
                true => format!("This is {site}. It has a link to {primary}, the primary site."),
                false => format!("This is {site}. It has no link to {primary}, the primary site."),
            }];

            let mut waiting = log.unsent(if rows.may_give_way() { log.truncated().csn } else { log.csn() });
            waiting.extend(unsaved.iter().filter_map(|ino| view.path(*ino)));
            waiting.sort();
            waiting.dedup();
            let find = |path: &[Name]| {
                let ino = caller.resolve(&view, path).ok()?;
                caller.may_list(&view, view.locate(ino)?.dir).then(|| (spell(path), ino))
            };
            let is_own = |ino: Ino| unsaved.contains(&ino) || may_be_saved_by(&view, ino, caller.uid);
            let (own, others): (Vec<_>, Vec<_>) =
                waiting.iter().filter_map(|it| find(it)).partition(|it| is_own(it.1));
            lines.extend(section(
                "Not yet ashore: your saves, and files being saved",
                own.into_iter().map(|it| it.0),
            ));
            lines.extend(section("Not yet ashore: other changes", others.into_iter().map(|it| it.0)));

            lines.extend(conflict_section(&conflicts, caller.uid));
            if !unread.is_empty() {
                let folders = unread.iter().map(|it| format!("{}: {}", it.path, it.in_words().join("; ")));
                lines.extend(section("Folders with work that was replaced unread", folders));
            }
            let elsewhere = Vec::from_iter(notices.iter().filter(|it| it.site != site)).into_iter();
            let elsewhere =
                elsewhere.map(|it| format!("{}: {} at {}, since {}", it.path, it.user, it.site, it.since));
            lines.extend(section("Open for editing at other sites", elsewhere));
            lines.extend(arrivals(caller, &view));
            lines.iter().map(|line| line.replace(char::is_control, "?") + "\r\n").collect()
        }))
    }
}

/// The user's own come first.
fn conflict_section(conflicts: &Visible, uid: u32) -> Vec<String> {
    let (list, mut who) = (&conflicts.list, Who::default());
    let others = std::iter::once_with(|| list.by_authors(move |author| author != uid)).flatten();
    conflicts.look(|view| {
        let lines = list.by_authors(move |author| author == uid).chain(others).map(|kept| {
            let conflict = conflicts.conflict(view, kept);
            format!("{}: {}", spell(&conflict.path), summary(view, &conflict, &mut who))
        });
        section_of("Conflicts", list.count() as usize, lines).collect()
    })
}

/// Only the first of a long backlog are looked at, so the count is of those that are listed.
fn arrivals(caller: &Caller, view: &View) -> impl Iterator<Item = String> {
    let (totals, limit) = (view.totals(), LINES_A_SECTION / 2);
    let has_more = totals.incoming_files.max(totals.held_entries) > limit as u64;
    let lines = crate::arrivals::lines(caller, view, limit).into_iter();
    section("On its way here", lines).chain(has_more.then(|| "  and perhaps more".to_owned()))
}

/// The log does not say yet whose a draft is.
fn may_be_saved_by(view: &View, ino: Ino, uid: u32) -> bool {
    let logged = view.stat(ino).ok().and_then(|item| view.find(&view.object(item.seen.object)?, item.seen));
    logged.is_none_or(|it| it.version.by.uid == uid)
}

fn section(title: &str, items: impl ExactSizeIterator<Item = String>) -> impl Iterator<Item = String> {
    section_of(title, items.len(), items)
}

/// It takes only those of the `count` items that it prints.
fn section_of(
    title: &str,
    count: usize,
    items: impl Iterator<Item = String>,
) -> impl Iterator<Item = String> {
    let more = (count > LINES_A_SECTION).then(|| format!("and {} more", count - LINES_A_SECTION));
    let heading = [String::new(), format!("{title} ({count})")];
    heading.into_iter().chain(items.take(LINES_A_SECTION).chain(more).map(|item| format!("  {item}")))
}
