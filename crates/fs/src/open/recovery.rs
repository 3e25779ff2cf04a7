//! Finds a home for a save to a file that stayed open until the site had forgotten its directory, or that was [closed](super::reach).

use hawser_model::{Attrs, Body, Content, Name};
use hawser_site::Cargo;
use hawser_tree::{At, Call, CallError, Ino, Item, LastShown, Save};

use crate::FileSystem;
use crate::file_system::now;

/// The directory, in the root, for saves that have no other place.
const RECOVERED: &str = "Recovered";

impl FileSystem {
    /// Makes `save` to a new file in [`RECOVERED`].
    pub(crate) async fn recover(
        &self,
        uid: u32,
        lost: &Item,
        save: Save,
        cargo: Cargo,
    ) -> Result<Option<Item>, CallError> {
        let at = At { dir: self.make_refuge(uid, lost.attrs.gid).await?, name: lost.place.name.clone() };
        let file = self.create_for(uid, at, Body::File(Content::EMPTY), lost.attrs.clone()).await?;
        let last_shown = Some(Box::new(LastShown::of(&file)));
        let save = Save { ino: file.ino, built_on: None, basis: None, reclaim: false, last_shown, ..save };
        let saved = self.call_unless(|| false, uid, Call::Save(save), cargo).await;
        saved.expect("nothing stops it")
    }

    /// A new directory for one user, in place of those that kept others from reading the file.
    async fn make_refuge(&self, uid: u32, gid: u32) -> Result<Ino, CallError> {
        let at = At { dir: Ino::ROOT, name: name(RECOVERED) };
        let all = match self.create_for(uid, at.clone(), Body::Directory, Attrs::new(0o1777, 0, 0)).await {
            Err(CallError::Exists) => self.0.site.view().lookup(at.dir, &at.name),
            made => made,
        };
        let dir = all.ok().filter(|all| all.body.is_directory()).map_or(Ino::ROOT, |all| all.ino);
        let at = At { dir, name: name(&format!("{} {:x}", now().date(), now().0)) };
        tracing::warn!(
            "a file was saved whose directory is forgotten or closed; it is now in {RECOVERED}/{}",
            at.name
        );
        Ok(self.create_for(uid, at, Body::Directory, Attrs::new(0o700, uid, gid)).await?.ino)
    }

    async fn create_for(&self, uid: u32, at: At, body: Body, attrs: Attrs) -> Result<Item, CallError> {
        let held_by = (!body.is_directory()).then(|| self.0.site.node());
        let made = self.0.site.call(uid, Call::Create { at, body, attrs, held_by, basis: None }).await?;
        made.ok_or(CallError::Forgotten)
    }
}

fn name(text: &str) -> Name {
    Name::new(text).expect("it is short, and has no slash")
}
