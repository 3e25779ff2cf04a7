//! The habits of common deflate writers. A form names one by its place here, so a change needs a new `FORM`.

use super::matcher::Habits;

/// With zlib's level and strategy, where these are its habits.
pub type Writer = (Habits, Option<(u8, u8)>);

const fn greedy(tries: u16, enough: u16, remembered: u16) -> Habits {
    Habits { remembered, triple_reach: u16::MAX, ..lazy(tries, enough, 0, 0) }
}

const fn lazy(tries: u16, enough: u16, lazy: u16, good: u16) -> Habits {
    Habits {
        tries,
        enough,
        lazy,
        good,
        remembered: 258,
        shortest: 3,
        triple_reach: 4096,
        reach: 32_506,
        by_four: false,
        hash_bits: 15,
    }
}

/// The cheap ones come first, since they set the score that the others are given up at.
pub static WRITERS: &[Writer] = &[
    (greedy(4, 8, 4), Some((1, 0))),
    // Windows' PNG, Excel and Word.
    (lazy(5, 258, 0, 0), None),
    (greedy(16, 258, 4), None),
    (lazy(32, 258, 4, 8), None),
    (lazy(128, 128, 16, 8), Some((6, 0))),
    (greedy(8, 16, 5), Some((2, 0))),
    (greedy(32, 32, 6), Some((3, 0))),
    (lazy(16, 16, 4, 4), Some((4, 0))),
    (lazy(32, 32, 16, 8), Some((5, 0))),
    (Habits { shortest: 6, ..lazy(128, 128, 16, 8) }, Some((6, 1))),
    (lazy(256, 128, 32, 8), Some((7, 0))),
    (lazy(4096, 258, 258, 32), Some((9, 0))),
    (lazy(1024, 258, 128, 32), Some((8, 0))),
    (Habits { shortest: 6, ..lazy(4096, 258, 258, 32) }, Some((9, 1))),
    (Habits { hash_bits: 16, ..lazy(4096, 258, 258, 32) }, None),
    (Habits { hash_bits: 16, ..lazy(128, 128, 16, 8) }, None),
    // PowerPoint.
    (lazy(4096, 258, 4, 32), None),
    // Near to zlib-ng.
    (Habits { by_four: true, shortest: 4, ..lazy(128, 128, 4, 8) }, None),
    (Habits { by_four: true, shortest: 4, ..lazy(128, 128, 0, 0) }, None),
    (Habits { by_four: true, shortest: 4, ..lazy(1, 258, 0, 0) }, None),
    // Near to miniz.
    (Habits { triple_reach: 8191, reach: 32_767, ..lazy(128, 258, 128, 32) }, None),
    // Runs alone, and no copies.
    (Habits { reach: 1, ..greedy(1, 258, 258) }, None),
    (greedy(0, 0, 0), None),
];
