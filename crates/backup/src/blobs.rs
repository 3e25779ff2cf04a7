//! The bytes of files. Each blob is one record, and a list comes with where its children lie. Holes have no record.

use hawser_content::{Checked, Nameless};
use hawser_model::{Content, ObjectId, codec};
use hawser_store::Row;
use hawser_tree::storage::{Key, Table};
use serde::{Deserialize, Serialize};

use crate::packs::{Spot, name_of};
use crate::pages::Pages;
use crate::{Error, Result, Vault};

#[derive(Serialize, Deserialize)]
pub(crate) struct Shelved {
    pub blob: Nameless,
    pub children: Vec<Spot>,
}

/// A file or a part of one, and where its top blob lies.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Part {
    pub content: Content,
    pub spot: Spot,
}

/// Is shown the blobs of a file, each list after its children.
pub(crate) trait Visitor {
    /// Whether to leave out a part. It is told of a hole too, which is left out whatever it says.
    fn skips(&mut self, part: Part) -> Result<bool>;
    fn visit(&mut self, part: Part, blob: &Checked) -> Result<()>;
}

impl Vault {
    /// A part's top blob, and its children.
    pub(crate) fn blob(&self, Part { content, spot }: Part) -> Result<(Checked, Vec<Part>)> {
        let Shelved { blob, children } = self.read(spot)?;
        let fits = |it: &Checked| it.size() == content.size && it.children().count() == children.len();
        let blob = blob.named(content.into()).check().ok().filter(fits);
        let blob = blob.ok_or_else(|| self.damaged(&name_of(spot.pack), "has other bytes than it should"))?;
        let parts = blob.children().zip(children).map(|(content, spot)| Part { content, spot }).collect();
        Ok((blob, parts))
    }

    pub(crate) fn walk(&self, top: Part, visitor: &mut impl Visitor) -> Result<()> {
        let mut ahead = vec![(top, None)];
        while let Some((part, opened)) = ahead.pop() {
            if let Some(blob) = opened {
                visitor.visit(part, &blob)?;
            } else if !visitor.skips(part)? && !hawser_content::is_hole(part.content) {
                let (blob, children) = self.blob(part)?;
                ahead.push((part, Some(blob)));
                ahead.extend(children.into_iter().rev().map(|child| (child, None)));
            }
        }
        Ok(())
    }
}

/// For each object, those of its contents that a backup has. Its keys are those of the objects' own rows.
pub(crate) struct Catalogue<'a>(pub Pages<'a>);

impl Catalogue<'_> {
    pub fn row(object: ObjectId, parts: &[Part]) -> Row {
        (key(object), codec::encode(parts))
    }

    pub fn of(&self, object: ObjectId) -> Result<Vec<Part>> {
        self.0.get(&key(object))?.map_or(Ok(Vec::new()), |value| parts(&value))
    }

    pub fn all(&self) -> impl Iterator<Item = Result<(ObjectId, Vec<Part>)>> {
        self.0.scan(Vec::new()).map(|row| entry(&row?))
    }

    /// What the page there lists.
    pub fn page(&self, spot: Spot) -> Result<Vec<(ObjectId, Vec<Part>)>> {
        self.0.read(spot)?.iter().map(entry).collect()
    }
}

fn entry((key, value): &Row) -> Result<(ObjectId, Vec<Part>)> {
    Ok((Key::split_object(&key[1..]).0, parts(value)?))
}

fn key(object: ObjectId) -> Vec<u8> {
    [&[Table::Objects as u8], Key::of(object).as_ref()].concat()
}

fn parts(value: &[u8]) -> Result<Vec<Part>> {
    codec::decode(value)
        .map_err(|error| Error::Refused(format!("the backup seems to be of a later release: {error}")))
}
