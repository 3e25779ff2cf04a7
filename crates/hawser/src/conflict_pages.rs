//! Receives the list of conflicts page by page, so that the first is printed at once.

use std::path::Path;
use std::sync::mpsc::{self, Receiver};

use anyhow::Result;
use hawser_model::Name;
use hawser_node::{Client, ConflictReport, Request, Response};
use serde::ser::{Error as _, SerializeSeq};
use serde::{Serialize, Serializer};

use crate::ask::{ANSWER_LIMIT, answer_within, ask, unexpected};

/// The conflicts, as the node sends them. A thread takes them at the node's pace, so that a pager does not hold the node up.
pub(crate) struct Incoming {
    first: Vec<ConflictReport>,
    pages: Receiver<Result<Vec<ConflictReport>>>,
}

impl Incoming {
    /// Nothing is printed of a request that is refused.
    pub fn ask(data: &Path, under: &[Name]) -> Result<Self> {
        let (mut client, (send, pages)) =
            (Client::ask(data, &Request::ConflictPages(under.to_vec()))?, mpsc::channel());
        let first = match next_page(&mut client) {
            Err(error) if matches!(error.downcast_ref(), Some(hawser_node::Error::OlderNode)) => {
                return match ask(data, Request::Conflicts(under.to_vec()))? {
                    Response::Conflicts(first) => Ok(Self { first, pages }),
                    other => Err(unexpected(other)),
                };
            }
            first => first?,
        };
        if first.is_some() {
            std::thread::Builder::new().spawn(move || {
                while let Some(page) = next_page(&mut client).transpose() {
                    let has_failed = page.is_err();
                    if send.send(page).is_err() || has_failed {
                        break;
                    }
                }
            })?;
        }
        Ok(Self { first: first.unwrap_or_default(), pages })
    }

    pub fn pages(&self) -> impl Iterator<Item = Result<Vec<ConflictReport>>> {
        [Ok(self.first.clone())].into_iter().chain(&self.pages)
    }
}

impl Serialize for Incoming {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(None)?;
        for page in self.pages() {
            page.map_err(S::Error::custom)?.iter().try_for_each(|it| list.serialize_element(it))?;
        }
        list.end()
    }
}

fn next_page(client: &mut Client) -> Result<Option<Vec<ConflictReport>>> {
    match answer_within(client, ANSWER_LIMIT)? {
        Response::Conflicts(page) => Ok(Some(page)),
        Response::Done => Ok(None),
        other => Err(unexpected(other)),
    }
}
