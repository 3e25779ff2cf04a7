//! In a program of its own, since the order of the hooks matters.

use std::panic::{catch_unwind, set_hook};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use hawser_contain::catch;

#[test]
fn only_a_panic_that_is_not_caught_reaches_the_nodes_hook() {
    static REACHED: AtomicUsize = AtomicUsize::new(0);
    set_hook(Box::new(|_| _ = REACHED.fetch_add(1, Relaxed)));
    let nested = || assert_eq!(catch(|| 7), Some(8));
    assert_eq!((catch(nested), REACHED.load(Relaxed)), (None, 0));
    assert!(catch_unwind(nested).is_err());
    assert_eq!(REACHED.load(Relaxed), 1);
}
