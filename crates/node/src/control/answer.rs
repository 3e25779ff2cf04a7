//! Carries out one request.

use std::time::Duration;

use hawser_site::{POISON_DIR, Poison, Sort};
use hawser_wan::Waiting;
use tokio::sync::watch;

use super::{Request, Response};
use crate::access::Caller;
use crate::serve::{Node, Starting};
use crate::unsent::Purpose;

pub(super) const READ_BYTES: usize = 4 << 20;

/// How long `recover` waits for the site to take its first change.
const ERA_BEGINS_WITHIN: Duration = Duration::from_secs(10);

const STARTING: &str = "the node is starting, or looking for the other nodes of its site";

pub(super) const ADMINISTRATORS_ONLY: &str = "only root, or the user who runs the node, may do that";

fn opened(starting: &Starting) -> Result<&Node, String> {
    starting.get().map(|node| &**node).ok_or_else(|| STARTING.to_owned())
}

pub(crate) fn serving(starting: &Starting) -> Result<&Node, String> {
    opened(starting).and_then(|node| node.is_serving().then_some(node).ok_or_else(|| node.why_starting()))
}

pub(super) async fn answer(
    starting: &Starting,
    caller: &Caller,
    request: Request,
    progress: &watch::Sender<Waiting>,
) -> Result<Response, String> {
    let (opened, serving) = (|| opened(starting), || serving(starting));
    match request {
        Request::Site => Ok(Response::Site(serving()?.site_report(caller).await.into())),
        Request::Retention => serving()?.retention().await.map(Response::Retention),
        Request::Nodes => Ok(Response::Nodes(opened()?.node_reports())),
        Request::Path(path) => serving()?.path_report(caller, &path).await.map(Response::Path),
        Request::RequireNoLink { path, is_in_history } => {
            let rows = serving().ok().map(|node| node.site.view());
            match tokio::task::block_in_place(|| caller.first_link(&rows?.tree(), &path, is_in_history)) {
                Some(link) => Err(format!(
                    "{} is a symbolic link\nhint: give the path that it leads to, as `realpath` prints it",
                    crate::status::spell(link)
                )),
                None => Ok(Response::Done),
            }
        }
        Request::Conflicts(under) => serving()?.conflicts(caller, &under).await.map(Response::Conflicts),
        Request::Unread(under) => serving()?.unread(caller, &under, false).await.map(Response::Unread),
        Request::AllUnread(under) => serving()?.unread(caller, &under, true).await.map(Response::Unread),
        Request::UnreadFolders(under) => {
            serving()?.unread_folders(caller, &under).await.map(Response::UnreadFolders)
        }
        Request::SettleUnread(under, how) => {
            serving()?.settle_unread(caller, &under, &how, progress).await.map(Response::Resolved)
        }
        Request::Wait { sites, goal } => {
            while serving().is_err() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            let node = serving()?;
            node.wait(caller, (&sites, goal), progress).await.map_err(text)?;
            if let Some(alarm) = node.files_under_mount() {
                return Err(alarm.message);
            }
            Ok(node.remark_on_missing(caller, &sites).map_or(Response::Done, Response::Consequences))
        }
        Request::Fetch(path) => {
            let node = serving()?;
            let (scope, versions) = node.incoming_at(caller, &path).await?;
            node.wan.hurry(&scope, versions, progress).await;
            Ok(Response::Done)
        }
        Request::Resolve(which, how) => {
            serving()?.resolve(caller, &which, &how).await.map(Response::Resolved)
        }
        Request::History(path) => serving()?.history(caller, &path).await.map(Response::History),
        Request::ReadVersion { path, id, offset } => {
            let file = serving()?.open_version(caller, &path, &id, progress).await?;
            let bytes = serving()?.site.read(file.content, offset, READ_BYTES).await.map_err(text)?;
            let more = file.content.size.saturating_sub(offset).saturating_sub(bytes.len() as u64);
            Ok(Response::Bytes(bytes.into(), more))
        }
        Request::Restore(path, what) => {
            serving()?.restore(caller, &path, &what, progress).await.map(Response::Restored)
        }
        Request::Log(query) => serving()?.changes(caller, &query).await.map(Response::Changes),
        Request::GoBack(path, wish) => {
            Ok(Response::GoneBack(serving()?.go_back(caller, &path, &wish, progress).await?.into()))
        }
        Request::Usage(path) => serving()?.usage(caller, &path).await.map(Response::Usage),
        Request::Quotas => serving()?.quotas(caller).await.map(Response::Quotas),
        Request::Notices(path) => serving()?.notices(caller, &path).await.map(Response::Notices),
        _ if !caller.is_administrator() => Err(ADMINISTRATORS_ONLY.to_owned()),
        Request::EndNotices(path) => serving()?.end_notices(&path).await.map(Response::Notices),
        Request::Guard(path, extensions) => {
            serving()?.guard(caller, &path, &extensions).await.map(|()| Response::Done)
        }
        Request::Import { .. }
        | Request::Mirror(_)
        | Request::Bundle(_)
        | Request::Verify { .. }
        | Request::ConflictPages(_)
        | Request::Rescue
        | Request::Backup => {
            unreachable!("these have conversations of their own")
        }
        Request::Loan => Err("only an administrator's import can lend its rights".into()),
        Request::Console => {
            let console = opened()?.console.as_ref();
            let none = "this node has no console\nhint: give `hawser serve` --http PORT";
            console.ok_or(none)?.address().map(Response::Console)
        }
        Request::Invite { site, lifetime } => {
            opened()?.require_current().await?;
            Ok(Response::Token(opened()?.invite(site, lifetime).await?.to_string()))
        }
        Request::Retain(period) => serving()?.retain(period).await.map(|()| Response::Done),
        Request::SetQuota(of, limit) => serving()?.set_quota(of, limit).await.map(|()| Response::Done),
        Request::Link(site, changes) => serving()?.link(site, changes).await.map(Response::Link),
        Request::ReleaseHistory(user) => serving()?.release_history(user).await.map(|()| Response::Done),
        Request::RemoveNode { which, may_lose } => {
            opened()?.remove_node(&which, may_lose, progress).await.map(|()| Response::Done)
        }
        Request::Fleet { order, confirmed } => {
            serving()?.order_fleet(order, confirmed, progress).await.map(Response::Consequences)
        }
        Request::TakeBucket => {
            let store = opened()?.site.content().clone();
            store.bucket_state().ok_or("this node keeps no content in a bucket")?;
            let taken = hawser_site::blocking(move || store.take_over_bucket()).await;
            taken.map(|()| Response::Done).map_err(text)
        }
        Request::TrustDisks(change) => serving()?.trust_disks(change).await,
        Request::Unsent => serving()?.unsent(Purpose::Listing).await.map(|it| Response::Paths(it.paths)),
        Request::Poison { clear } => serving()?.poison(clear).await.map(Response::Poison),
        Request::PlanRecovery => opened()?.plan_recovery().await.map(Response::Plan),
        Request::Recover(plan) => {
            let site = &opened()?.site;
            site.log().recover(&plan).await.map_err(text)?;
            // A token that is issued before this is void. The recovery stands even if this node is slow to catch up.
            _ = tokio::time::timeout(ERA_BEGINS_WITHIN, site.begin_era()).await;
            site.log().refresh_group();
            Ok(Response::Done)
        }
    }
}

impl Node {
    async fn poison(&self, clear: bool) -> Result<Vec<String>, String> {
        self.fresh().await?;
        let describe = |Poison { id, sort, at, .. }: Poison| {
            let what = match sort {
                Sort::Call(uid) => format!("a call by user {uid}"),
                Sort::Intake => "taking in another site's changes".to_owned(),
                Sort::Landing => "showing a version that had arrived".to_owned(),
                Sort::Sealing => "passing a save on to other sites".to_owned(),
                Sort::Upkeep => "upkeep".to_owned(),
            };
            format!("{at}  {what}; kept in {}.txt", self.data.join(POISON_DIR).join(id.to_string()).display())
        };
        let lines = self.site.poison().into_iter().map(describe).collect();
        if clear {
            self.site.clear_poison().await;
        }
        Ok(lines)
    }

    async fn remove_node(
        &self,
        which: &str,
        may_lose: bool,
        progress: &watch::Sender<Waiting>,
    ) -> Result<(), String> {
        let mut named = self.members().filter(|node| node.address == which || node.id.to_string() == which);
        let node = match (named.next(), named.next()) {
            (Some(node), None) => node,
            (None, _) => {
                return Err(format!("this site has no node `{which}`\nhint: see `hawser node list`"));
            }
            _ => {
                return Err(format!(
                    "two nodes have the address {which}\nhint: give an id from `hawser node list`"
                ));
            }
        };
        self.fresh().await?;
        self.site
            .remove_node(node.id, may_lose, |what| drop(progress.send_replace(Waiting::Nodes(what))))
            .await
            .map_err(text)
    }
}

pub(super) fn text(error: impl ToString) -> String {
    error.to_string()
}
