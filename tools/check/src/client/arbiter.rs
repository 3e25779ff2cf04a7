//! A user who settles conflicts with `hawser resolve`, having looked at both versions.

use rand::seq::IndexedRandom;
use serde::Deserialize;

use super::session::Session;
use crate::history::{Op, Outcome};
use crate::layout::{ROOT, parent_of};

/// One item of `hawser conflicts --json`.
#[derive(Deserialize)]
pub struct Record {
    pub id: String,
    pub path: String,
    pub copy_path: Option<String>,
}

/// Settles one of a document's conflicts. True if there was one, and so the document has been read anew.
pub fn settle_one(session: &mut Session, path: &str) -> bool {
    let mut records: Vec<Record> = Vec::new();
    let args = ["conflicts", &session.post.full(parent_of(path)), "--json"];
    session.ask(Op::Disputes(path.into()), &args, |listed| {
        records = listed;
        Outcome::Done
    });
    let Some(Record { id, path: original, copy_path: Some(copy) }) = records.choose(&mut session.rng) else {
        return false;
    };
    // The id names nothing once either version has changed, so if it works, these are the two.
    let versions = [original, copy]
        .map(|path| session.load(path.strip_prefix(ROOT)?.trim_start_matches('/'), false)?.version());
    if let [original @ Some(_), copy @ Some(_)] = versions {
        let choices = [("original", original, copy), ("copy", copy, original), ("both", None, None)];
        let &(keep, kept, dropped) = choices.choose(&mut session.rng).expect("some choices");
        let op = Op::Resolve { path: path.into(), kept, dropped };
        session.ask(op, &["resolve", "--id", id, "--keep", keep], |()| Outcome::Done);
    }
    true
}
