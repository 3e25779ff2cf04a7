//! A site that starts from a copy of the primary's rows.

use hawser_model::{Attrs, Body, Name, Time};
use hawser_replica::{Command, seed};
use hawser_sim::history::PRIMARY;
use hawser_sim::hostile::{Replica, VICTIM};
use hawser_sim::shown::content;
use hawser_tree::{At, Call, Ino, View};

#[test]
fn a_site_that_is_rebuilt_from_a_seed_knows_which_of_its_own_saves_it_has_lost() {
    let (mut primary, mut lost) = (Replica::new(PRIMARY), Replica::new(VICTIM));
    let (at, body) = (At { dir: Ino::ROOT, name: Name::new("new").unwrap() }, Body::File(content("unsent")));
    let call = Call::Create { at, body, attrs: Attrs::default(), held_by: None, basis: None };
    lost.execute(&Command::Call { uid: 0, call }).unwrap();
    lost.execute(&Command::Seal).unwrap();
    primary.trade(&mut lost);
    assert_eq!(View::new(&primary.rows).doubted().count(), 0);

    let (mut rows, view) = (primary.rows, View::new(&lost.rows));
    rows.apply(seed::forget_drafts(&rows, Time(0)));
    rows.apply(seed::hand_over(&rows, Time(0), &view.member(view.site()).unwrap()));
    assert!(View::new(&rows).doubted().any(|(_, bytes)| bytes == content("unsent")));
}
