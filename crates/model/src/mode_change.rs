//! A change of mode, and what it does if another site has changed the mode or the access list meanwhile.
//!
//! **Where there is an access list, it sets and clears only the bits that its author changed, and a mask never becomes the
//! group's own rights.** `chmod u+x` and `setfacl` both reach a node as a whole mode, most of which is only repeated.

use serde::{Deserialize, Serialize};

use crate::{ACCESS_ACL, AttrChange, Attrs, Level};

const SET_USER_ID: u16 = 0o4000;
const OWNER: u16 = 0o700;
const GROUP: u16 = 0o070;
const OTHERS: u16 = 0o007;

/// New permission bits, with those that they replaced. It comes before its author's change of the access list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModeChange {
    seen: u16,
    /// What the author made of them.
    pub meant: u16,
    /// The author saw an access list, or made one.
    with_list: bool,
    /// The author left a list as it was, so the group's bits are the mask of one that may have gone.
    keeps_list: bool,
}

impl ModeChange {
    /// The mode that it gives to something with `attrs`.
    pub(crate) fn mode_for(self, attrs: &Attrs) -> u16 {
        let Self { seen, meant, with_list, keeps_list } = self;
        if !with_list && !attrs.has_list() {
            return meant;
        }
        let (taken, given) = (seen & !meant, meant & !seen);
        // `chmod 600` means to leave them nothing, whatever they have been given meanwhile.
        let narrowed = match (taken & (OWNER | GROUP), taken & OTHERS) {
            (0, 0) => 0,
            (0, _) => OTHERS,
            _ => GROUP | OTHERS,
        };
        let idle_mask = if keeps_list && !attrs.has_list() { GROUP } else { 0 };
        // Whoever lets others write does not mean their bytes to run as the owner.
        let unmeant = if given & 0o022 == 0 { narrowed } else { narrowed | SET_USER_ID };
        attrs.mode & !taken & (meant | !unmeant) | given & !idle_mask
    }
}

impl Attrs {
    pub(crate) fn has_list(&self) -> bool {
        self.xattrs.contains_key(ACCESS_ACL)
    }

    /// What stands for the mode among [`Self::changes_to`], so that it merges if any site has an access list.
    pub fn mode_of_list(&self, wanted: &Self, level: Level) -> Option<AttrChange> {
        let (seen, meant, with_list) = (self.mode, wanted.mode, self.has_list() || wanted.has_list());
        let keeps_list = with_list && self.xattrs.get(ACCESS_ACL) == wanted.xattrs.get(ACCESS_ACL);
        if level < Level::MERGED_MODES {
            let is_due = level >= Level::MODES_OF_LISTS && seen != meant && with_list && !keeps_list;
            return is_due.then_some(AttrChange::ModeOfList { seen, meant });
        }
        (seen != meant).then_some(AttrChange::ModeFrom(ModeChange { seen, meant, with_list, keeps_list }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The list 0 is none.
    fn attrs((mode, list): (u16, u8)) -> Attrs {
        let mut attrs = Attrs::new(mode, 1, 20);
        attrs.xattrs.extend((list != 0).then(|| (ACCESS_ACL.to_vec(), vec![list])));
        attrs
    }

    #[test]
    fn two_sites_changes_meet_in_either_order() {
        let cases = [
            ("setfacl -b, chmod u+x", (0o660, 1), (0o600, 0), (0o760, 1), [0o700; 2]),
            ("setfacl -b, chmod g+w", (0o640, 1), (0o600, 0), (0o660, 1), [0o600; 2]),
            ("chmod o-r, the same list again", (0o644, 1), (0o640, 1), (0o664, 1), [0o660; 2]),
            ("chmod g+s, setfacl", (0o755, 0), (0o2755, 0), (0o775, 1), [0o2775; 2]),
            ("chmod o=,+t, setfacl", (0o755, 0), (0o1750, 0), (0o775, 1), [0o1770; 2]),
            ("setfacl, chmod 600", (0o644, 0), (0o664, 1), (0o600, 0), [0o600, 0o620]),
            ("chmod 775, chmod 700", (0o770, 1), (0o775, 1), (0o700, 1), [0o700, 0o705]),
            ("no list", (0o644, 0), (0o664, 0), (0o600, 0), [0o600, 0o664]),
        ];
        for (story, seen, one, other, modes) in cases {
            let meet = |order: [(u16, u8); 2]| {
                let (seen, mut met) = (attrs(seen), attrs(seen));
                for wanted in order.map(attrs) {
                    met.apply_all(seen.mode_of_list(&wanted, Level::MERGED_MODES).as_slice());
                    met.apply_all(&seen.changes_to(&wanted)[1..]);
                    met.apply_all(seen.limit_without_list(&wanted).as_slice());
                }
                met.mode
            };
            assert_eq!([[one, other], [other, one]].map(meet), modes, "{story}");
        }
    }
}
