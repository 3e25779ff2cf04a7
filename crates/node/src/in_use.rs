//! Carries notices between this node's mount and its gateway, and answers `hawser in-use`.
//!
//! A notice holds no name. It is given one here, from the tree, and only for a caller who could find that by listing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_fs::{GUARD_XATTR, InUse, LOOK_EVERY, Watch, document, is_guarded};
use hawser_model::{AttrChange, Name, Notice, SiteId, Time};
use hawser_site::View;
use hawser_tree::{Call, Ino};
use hawser_wan::NOTICES_LAPSE_AFTER;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::access::Caller;
use crate::serve::Node;
use crate::status::spell;
use crate::who::{Who, site_name};

/// By then a site that does not answer counts as cut off, and its notices have lapsed.
const ENDED_WITHIN: Duration = Duration::from_secs(45);

/// Somebody has a file open for editing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NoticeReport {
    /// The file.
    pub path: String,
    /// Where it is open.
    pub site: String,
    /// By whom.
    pub uid: u32,
    /// That user's name, or the number if this machine knows none.
    pub user: String,
    /// Since when, by that site's clock.
    pub since: String,
    /// Whether a program at another site that opens it for editing is told so.
    pub guarded: bool,
}

impl Node {
    /// Never returns.
    pub(crate) async fn trade_notices(&self) {
        let (mut watch, mut edition, mut answered) = (Watch::default(), None, Instant::now());
        loop {
            sleep(LOOK_EVERY).await;
            let Some(fs) = self.fs.get() else { continue };
            let (looker, own);
            looker = fs.clone();
            (own, watch) = hawser_site::blocking(move || (watch.look(&looker), watch)).await;
            if let Some(bulletin) = self.wan.trade_notices(own, edition).await {
                bulletin.ended.into_iter().for_each(|notice| watch.end(notice));
                let (new, notices) = bulletin.elsewhere.unzip();
                let elsewhere = notices.map_or_else(|| fs.in_use().elsewhere.clone(), Arc::new);
                fs.set_in_use(InUse { here: bulletin.here, elsewhere });
                (edition, answered) = (new.or(edition), Instant::now());
            } else if answered.elapsed() > NOTICES_LAPSE_AFTER {
                fs.set_in_use(InUse::default());
                edition = None;
            }
        }
    }

    /// Who has `file` open at other sites. The caller has reached it.
    pub(crate) fn open_elsewhere(&self, rows: &View, file: Ino) -> Vec<NoticeReport> {
        let (in_use, mut who) = (self.in_use(), Who::default());
        let notices = document(rows, file).into_iter().flat_map(|it| in_use.elsewhere_of(it));
        notices.filter_map(|notice| report(rows, file, notice, &mut who)).collect()
    }

    /// What is open at or under `path`, at any site within reach.
    pub(crate) async fn notices(&self, caller: &Caller, path: &[Name]) -> Result<Vec<NoticeReport>, String> {
        let (rows, top) = self.reach(caller, path).await?;
        Ok(block_in_place(|| {
            let (view, mut who) = (rows.tree(), Who::default());
            let is_listed = |file: &Ino| {
                let mut way = std::iter::successors(Some(*file), |it| Some(view.locate(*it)?.dir));
                let may_list = || view.locate(*file).is_some_and(|at| caller.may_list(&view, at.dir));
                *file == top || way.any(|dir| dir == top) && may_list()
            };
            let describe = |(site, notice): (SiteId, Notice)| {
                let mut files = view.inodes_of(notice.document.object).into_iter();
                let file =
                    files.find(|it| document(&rows, *it) == Some(notice.document)).filter(is_listed)?;
                report(&rows, file, (site, notice), &mut who)
            };
            let mut reports = Vec::from_iter(self.all_notices().into_iter().filter_map(describe));
            reports.sort();
            reports
        }))
    }

    /// Ends the notices that one file has now, and returns them once their sites have done so.
    pub(crate) async fn end_notices(&self, path: &[Name]) -> Result<Vec<NoticeReport>, String> {
        let reports = self.notices(&Caller::ROOT, path).await?;
        let wanted = self.reach(&Caller::ROOT, path).await.map(|(rows, file)| document(&rows, file))?;
        let (mut left, began) = (self.all_notices(), Instant::now());
        left.retain(|(_, notice)| Some(notice.document) == wanted);
        if left.is_empty() {
            return Err(format!("{} is not a file that is in use\nhint: see `hawser in-use`", spell(path)));
        }
        while !left.is_empty() {
            if began.elapsed() > ENDED_WITHIN {
                return Err("its site has not answered\nhint: see `hawser status`, and try again".to_owned());
            }
            for (site, notice) in &left {
                self.wan.end_notice(*site, *notice).await;
            }
            sleep(LOOK_EVERY * 5).await;
            let standing = self.all_notices();
            left.retain(|notice| standing.contains(notice));
        }
        Ok(reports)
    }

    /// Guards the files with these extensions beneath a directory, at every site.
    pub(crate) async fn guard(
        &self,
        caller: &Caller,
        path: &[Name],
        extensions: &[String],
    ) -> Result<(), String> {
        let (rows, ino) = self.reach(caller, path).await?;
        if !rows.stat(ino).is_ok_and(|item| item.body.is_directory()) {
            return Err(format!("{} is not a directory\nhint: name its folder, and give --ext", spell(path)));
        }
        let value = Some(extensions.join("/").to_ascii_lowercase().into_bytes());
        let changes = vec![AttrChange::Xattr { name: GUARD_XATTR.to_vec(), value }];
        let set = self.site.call(caller.uid, Call::SetAttrs { ino, changes, atime: None }).await;
        set.map(drop).map_err(|error| format!("{}: {error}", spell(path)))
    }

    async fn reach(&self, caller: &Caller, path: &[Name]) -> Result<(View, Ino), String> {
        let rows = self.fresh().await?;
        let found = block_in_place(|| caller.resolve(&rows.tree(), path));
        Ok((rows, found.map_err(|error| format!("{}: {error}", spell(path)))?))
    }

    fn in_use(&self) -> Arc<InUse> {
        self.fs.get().map(|fs| fs.in_use()).unwrap_or_default()
    }

    fn all_notices(&self) -> Vec<(SiteId, Notice)> {
        let (in_use, me) = (self.in_use(), self.net.site());
        let sites = in_use.elsewhere.iter().chain([(&me, &in_use.here)]);
        sites.flat_map(|(site, all)| all.iter().map(|notice| (*site, *notice))).collect()
    }
}

fn report(rows: &View, file: Ino, (site, notice): (SiteId, Notice), who: &mut Who) -> Option<NoticeReport> {
    Some(NoticeReport {
        path: spell(&rows.tree().path(file)?),
        site: site_name(&rows.tree(), site),
        uid: notice.uid,
        user: who.user(notice.uid).unwrap_or_else(|| notice.uid.to_string()),
        since: Time::from_parts(notice.since.into(), 0).to_string(),
        guarded: is_guarded(rows, file),
    })
}
