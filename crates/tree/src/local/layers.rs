//! Shapefiles, whose parts make one layer: row 7 of `wrecks.dbf` describes shape 7 of `wrecks.shp`.
//!
//! **An entry that saves one part saves them all.** So if two sites change a layer, every part forks, the first site's parts
//! keep all the names, and the other's are a whole copy. Each part has a hash of them all, and merges only if two layers are
//! equal throughout. An index is made from the other parts, by programs that only look, and saves nothing else.
//!
//! The parts that nobody has touched are only [carried](hawser_model::Action::SameAs). They claim their names if a save of
//! some part would, and then all do. Below [`Level::CARRIED_VERSIONS`] nothing but a claim keeps equal parts apart, so they
//! always claim, and a part that is withheld is left as it is.

use hawser_model::{Level, Name, ObjectId, Place, codec};
use hawser_rules::split_extension;

use super::edit::{Edit, SlotRef};
use crate::shown::face::DRAFT;
use crate::view::{Directory, Thing};

/// The shapes come first. Then their index, their rows, their projection and encoding, and indexes that would mislead beside other shapes.
const PARTS: [&[u8]; 8] = [b".shp", b".shx", b".dbf", b".prj", b".cpg", b".qix", b".sbn", b".sbx"];
const FIRST_INDEX: usize = 5;

/// Whether it is the name of one of those indexes.
pub(super) fn is_index(name: &Name) -> bool {
    PARTS[FIRST_INDEX..].iter().any(|part| part.eq_ignore_ascii_case(split_extension(name.as_bytes()).1))
}

/// Whether a file of this name may be a part of a layer.
pub(crate) fn may_be_part_of_layer(name: &Name) -> bool {
    PARTS.iter().any(|part| part.eq_ignore_ascii_case(split_extension(name.as_bytes()).1))
}

/// Where all the parts would be of the layer that a file at `place` may be one of. Their extensions have the case of its own.
pub(super) fn parts_of_layer(place: &Place) -> Option<Vec<Place>> {
    let (stem, extension) =
        may_be_part_of_layer(&place.name).then(|| split_extension(place.name.as_bytes()))?;
    let is_upper = extension.iter().any(u8::is_ascii_uppercase);
    let spell = |part: &[u8]| if is_upper { part.to_ascii_uppercase() } else { part.to_vec() };
    let beside = |part| Some(Place { name: Name::new([stem, &spell(part)].concat()).ok()?, ..*place });
    PARTS.into_iter().map(beside).collect()
}

impl Edit<'_, '_> {
    /// Saves all parts of each layer of which the edit's draft saves one. Returns whether there is any.
    pub fn save_whole_layers(&mut self) -> bool {
        let slots = self.records.iter().flat_map(|(_, record)| &record.sketch).flat_map(|it| &it.slots);
        let saved = slots.filter_map(|slot| {
            let now =
                slot.public().filter(|now| now.saved_at == DRAFT && slot.is_ripe() && !now.is_directory())?;
            parts_of_layer(&now.place).filter(|_| !is_index(&now.place.name))
        });
        let mut layers = Vec::from_iter(saved.filter(|parts| self.tree.view().file_at(&parts[0]).is_some()));
        layers.sort_by_key(|parts| (parts[0].parent, parts[0].name.clone()));
        layers.dedup();
        layers.iter().for_each(|parts| self.save_layer(parts));
        !layers.is_empty()
    }

    fn save_layer(&mut self, parts: &[Place]) {
        let (mut slots, mut bodies) = (Vec::new(), Vec::new());
        let may_carry = self.tree.view().level() >= Level::CARRIED_VERSIONS;
        let (mut may_merge, read_with) = (true, self.parts_to_come_back());
        for (index, place) in parts.iter().enumerate() {
            let view = self.tree.view();
            let Some((dir, part)) = view.directory_of(place.parent).zip(view.file_at(place)) else {
                continue;
            };
            // A save must not make a conflict copy that is here vanish.
            may_merge &= view.things(&dir, &view.key(&place.name)).len() == 1;
            let is_left = read_with.contains(&part.leader().seen.object)
                || !may_carry && view.is_withheld(&view.item(&part));
            let saved = if is_left { Vec::new() } else { self.save_with_layer(&dir, &part) };
            may_merge &=
                saved.len() == part.faces.len() && saved.iter().all(|it| self.slot(*it).hold.is_none());
            bodies.push((index as u8, part.leader().body.clone()));
            slots.extend(saved);
        }
        let hash = may_carry.then(|| {
            let unique = (!may_merge).then(|| self.tree.header.next_version());
            *blake3::hash(&codec::encode(&(bodies, unique)))
                .as_bytes()
                .first_chunk()
                .expect("a hash has 32 bytes")
        });
        let claims = !may_carry || slots.iter().any(|slot| self.face(*slot).claim == DRAFT);
        for slot in slots {
            let face = self.face(slot);
            face.layer = hash.map(Box::new);
            if claims {
                (face.claim, face.apart) = (DRAFT, true);
            }
        }
    }

    /// The files of which the draft's [stale saves](super::stale_layers) will carry an earlier version.
    fn parts_to_come_back(&self) -> Vec<ObjectId> {
        let slots = self.records.iter().flat_map(|(_, record)| &record.sketch).flat_map(|it| &it.slots);
        slots
            .flat_map(|slot| self.tree.view().parts_read_with(slot))
            .map(|(_, seen, _)| seen.object)
            .collect()
    }

    /// Returns the slots in which the draft now has a new version of it.
    fn save_with_layer(&mut self, dir: &Directory, part: &Thing) -> Vec<SlotRef> {
        let view = self.tree.view();
        // One that is in the middle of a save of its own will save the layer again.
        let is_open = |id| self.records.iter().any(|(open, _)| *open == id);
        if part
            .faces
            .iter()
            .any(|face| !is_open(face.seen.object) && view.decoded(face.seen.object).draft().is_some())
        {
            return Vec::new();
        }
        let mut slots = if part.holds_place { self.slots_of(part) } else { self.slots_to_save(dir, part) };
        let inode = self.inode(&slots);
        if inode.hold.is_none() && slots.iter().any(|slot| self.face(*slot).saved_at != DRAFT) {
            self.put(dir, &slots, &inode);
        }
        // The save may have absorbed some of those that had merged.
        slots.retain(|slot| self.slot(*slot).now.as_ref().is_some_and(|face| face.saved_at == DRAFT));
        slots
    }
}
