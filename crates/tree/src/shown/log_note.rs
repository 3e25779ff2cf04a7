//! The note by which a database's log or journal names the versions that it may be written into.
//!
//! It holds a hash of the log's own bytes too, so it is void once those have changed.

use hawser_model::{Attrs, Body, codec};

/// Programs never see it.
pub const LOG_OF_XATTR: &[u8] = b"hawser.log-of";

/// A note is its [`Pairing`], the log's hash, and those of the versions. One of level 4 is a single hash of both files.
const HASH_BYTES: usize = 16;

/// A file that is being written over has many states. The first and the latest are the ones that get shown.
const MAX_VERSIONS: usize = 8;

type Hash = [u8; HASH_BYTES];

fn hash(body: &Body) -> Hash {
    *blake3::hash(&codec::encode(body)).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// How a log came to lie beside the first version that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pairing {
    /// Somebody has put them together.
    Copied = 0,
    /// SQLite has written it for that version.
    Written = 1,
}

/// A note that is not known to be void.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogNote {
    log: Body,
    names: Names,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Names {
    Versions(Pairing, Vec<Hash>),
    /// From level 4. Where it does not match, that may be because the log has changed.
    Pair([u8; blake3::OUT_LEN]),
}

impl LogNote {
    /// The one that a file has, if any.
    pub fn on(log: &Body, attrs: &Attrs) -> Option<Self> {
        let noted = attrs.xattrs.get(LOG_OF_XATTR)?;
        let names = match noted[..].try_into() {
            Ok(pair) => Names::Pair(pair),
            Err(_) => {
                let (first, hashes) = noted.split_first()?;
                let pairing =
                    [Pairing::Copied, Pairing::Written].into_iter().find(|it| *it as u8 == *first)?;
                let (own, versions) = hashes.as_chunks().0.split_first()?;
                (*own == hash(log)).then(|| Names::Versions(pairing, versions.to_vec()))?
            }
        };
        Some(Self { log: log.clone(), names })
    }

    pub(crate) fn new(log: &Body, database: &Body, pairing: Pairing) -> Self {
        Self { log: log.clone(), names: Names::Versions(pairing, vec![hash(database)]) }
    }

    /// One that keeps `log` from every database, until somebody moves it beside one.
    pub(crate) fn of_no_version(log: &Body) -> Self {
        Self { log: log.clone(), names: Names::Versions(Pairing::Copied, Vec::new()) }
    }

    /// That `log` belongs to `database`, as level 4 has it.
    pub(crate) fn of_pair(log: &Body, database: &Body) -> Option<Self> {
        let both = codec::encode(&(log.bytes_apart()?, database.bytes_apart()?));
        Some(Self { log: log.clone(), names: Names::Pair(blake3::hash(&both).into()) })
    }

    /// Whether the log belongs to these bytes.
    pub fn names(&self, database: &Body) -> bool {
        match &self.names {
            Names::Versions(_, versions) => versions.contains(&hash(database)),
            Names::Pair(_) => Self::of_pair(&self.log, database).as_ref() == Some(self),
        }
    }

    /// Whether these bytes are not whole without the log, whatever has become of either since.
    pub fn was_written_for(&self, database: &Body) -> bool {
        matches!(&self.names, Names::Versions(Pairing::Written, versions) if versions.first() == Some(&hash(database)))
    }

    /// Whether the log is known not to belong to any version that it does not name.
    pub fn is_exact(&self) -> bool {
        matches!(self.names, Names::Versions(..))
    }

    /// With one more version, unless it has that or is not exact.
    pub(crate) fn extended(mut self, database: &Body) -> Option<Self> {
        let (Names::Versions(_, versions), new) = (&mut self.names, hash(database)) else { return None };
        if versions.contains(&new) {
            return None;
        }
        if versions.len() >= MAX_VERSIONS {
            versions.remove(1);
        }
        versions.push(new);
        Some(self)
    }

    /// Without these versions, unless it names none of them or is not exact.
    pub(crate) fn narrowed<'b>(mut self, others: impl Iterator<Item = &'b Body>) -> Option<Self> {
        let Names::Versions(pairing, versions) = &mut self.names else { return None };
        let (others, before) = (Vec::from_iter(others.map(hash)), versions.clone());
        versions.retain(|it| !others.contains(it));
        if versions.first() != before.first() {
            *pairing = Pairing::Copied;
        }
        (*versions != before).then_some(self)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        match &self.names {
            Names::Versions(pairing, versions) => {
                [&[*pairing as u8][..], &hash(&self.log), versions.as_flattened()].concat()
            }
            Names::Pair(pair) => pair.to_vec(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn body(number: u8) -> Body {
        Body::Symlink(vec![b'a' + number])
    }

    fn read(note: Vec<u8>, log: &Body) -> Option<LogNote> {
        let mut attrs = Attrs::default();
        attrs.xattrs.insert(LOG_OF_XATTR.into(), note);
        LogNote::on(log, &attrs)
    }

    #[test]
    fn a_note_keeps_its_first_and_latest_versions_and_is_void_on_other_bytes() {
        let first = LogNote::new(&body(0), &body(1), Pairing::Written);
        let note = (2..=20).fold(first, |note, number| note.extended(&body(number)).unwrap());
        assert_eq!(
            Vec::from_iter((0..=21).filter(|it| note.names(&body(*it)))),
            [1, 14, 15, 16, 17, 18, 19, 20]
        );
        assert_eq!(read(note.encode(), &body(0)), Some(note.clone()));
        assert_eq!(read(note.encode(), &body(1)), None);
        assert!(note.was_written_for(&body(1)) && !note.was_written_for(&body(20)));
        for broken in [vec![], vec![1], vec![9; 33]] {
            assert_eq!(read(broken, &body(0)), None);
        }
    }
}
