//! Exporting and applying bundles, with word of their progress.

use std::path::PathBuf;
use std::time::Duration;

use hawser_bundle::{Export, Progress};
use hawser_model::{Csn, SiteName};
use hawser_replica::Lacking;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::block_in_place;

use super::Response;
use super::answer::{ADMINISTRATORS_ONLY, serving};
use crate::access::Caller;
use crate::serve::{Node, Starting};
use crate::status::spell;

const NOTES_DIR: &str = "bundles";

/// Long enough for a satellite link that is up, even one that must first be opened.
const ASK_FOR: Duration = Duration::from_secs(30);

/// Something to do with a bundle.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BundleWork {
    /// Writes one. With a CSN, the site is not asked what it lacks.
    Export(Export, Option<Csn>),
    /// Takes in the parts in these directories.
    Apply(Vec<PathBuf>),
}

pub(super) async fn work(
    node: &Starting,
    caller: &Caller,
    work: BundleWork,
    progress: &watch::Sender<Progress>,
) -> Result<Response, String> {
    // A bundle holds everybody's files, and its disks are used with the node's own rights.
    if !caller.is_administrator() {
        return Err(ADMINISTRATORS_ONLY.to_owned());
    }
    let node = serving(node)?;
    node.require_current().await?;
    let notes = node.data.join(NOTES_DIR);
    let outcome = match work {
        BundleWork::Apply(dirs) => {
            let kept = (notes.as_path(), &node.unfinished);
            hawser_bundle::apply(&node.site, &node.credentials(), kept, &dirs, progress).await
        }
        BundleWork::Export(export, since) => {
            let resumes = hawser_bundle::is_unfinished(&notes, &export).map_err(|error| error.to_string())?;
            let lacking = match &export.site {
                Some(site) if !resumes => node.lacking_at(site, since).await?,
                _ => Lacking::default(),
            };
            let unlogged = node.wan.await_saves_logged().await;
            let unlogged = block_in_place(|| {
                let rows = node.site.view();
                Vec::from_iter(unlogged.into_iter().filter_map(|ino| Some(spell(&rows.tree().path(ino)?))))
            });
            progress.send_modify(|progress| progress.unlogged = unlogged);
            let key = node.identity.credentials.signing_key();
            let authority = node.credentials().commit_key(&node.identity.genesis.primary.name);
            let endorser = node.identity.credentials.endorsing_key();
            let keys = hawser_replica::Keys {
                site: &key,
                endorser: endorser.as_ref(),
                authority: authority.as_ref(),
            };
            let signer = node.credentials().signer(node.identity.node);
            hawser_bundle::export(&node.site, (keys, &signer), &notes, &export, lacking, progress).await
        }
    };
    outcome.map(|()| Response::Done).map_err(|error| error.to_string())
}

impl Node {
    async fn lacking_at(&self, name: &SiteName, since: Option<Csn>) -> Result<Lacking, String> {
        let rows = self.fresh().await?;
        let member = rows.tree().members().into_iter().find(|member| member.name == *name);
        let site = member.ok_or_else(|| hawser_wan::UnknownSite(name.clone()).to_string())?.id;
        if site == rows.tree().site() {
            return Err(format!("this is {name}\nhint: name the site that the disks will go to"));
        }
        drop(rows);
        if since.is_none()
            && let Ok(lacking) = tokio::time::timeout(ASK_FOR, self.wan.lacking_at(site)).await
        {
            return Ok(lacking);
        }
        let rows = self.site.view();
        let csn = since.unwrap_or_else(|| rows.log().acknowledged_by(site));
        Ok(block_in_place(|| Lacking::guessed(csn, &rows.tree())))
    }
}
