//! Drives [`hawser_replica::transfer`] over one link: adopting the peer's state when the two logs
//! cannot be joined, and finding the entries behind a digest that differs.
//!
//! Each end keeps one view for as long as a conversation lasts, and reads it off the runtime's threads.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::{Name, ObjectId, Place, SiteId};
use hawser_replica::transfer::{
    self, Answer, Difference, Inquiry, Piece, Question, Step, Summit, TransferError,
};
use hawser_replica::{ExchangeError, Message, Refusal};
use hawser_site::{View, blocking};
use hawser_tree::storage::Rows;
use tokio::sync::mpsc;
use tokio::task::block_in_place;

use crate::LinkError;
use crate::log::Trader;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Before trying again with a peer that was not in the right state.
const RETRY_TRANSFER_AFTER: Duration = Duration::from_secs(1);
const RETRY_AUDIT_AFTER: Duration = Duration::from_secs(5);

/// Other sites' entries wait for a transfer, so a peer may not stall one for ever. An answer may have to read a whole tree.
const ANSWER_WITHIN: Duration = Duration::from_secs(1800);

/// An audit stops at this many differing files and directories.
const MAX_REPORTED: usize = 100;

/// Where the link puts what the peer says. An honest one has at most two `Close`s and an `Open` under way.
pub(crate) struct Inbox {
    questions: mpsc::Sender<Question>,
    answers: mpsc::Sender<Answer>,
}

/// This site's side of the conversations that it begins.
struct Asker<'a> {
    trader: &'a Trader,
    peer: SiteId,
    outbox: mpsc::Sender<Message>,
    answers: mpsc::Receiver<Answer>,
}

/// Returns where to put what `peer` says, what to send to it, and the work, which ends only with an error.
pub(crate) fn converse(
    trader: &Trader,
    peer: SiteId,
) -> (Inbox, mpsc::Receiver<Message>, impl Future<Output = Result<(), LinkError>>) {
    let ((questions, asked), (answers, answered)) = (mpsc::channel(3), mpsc::channel(1));
    let (outbox, outgoing) = mpsc::channel(1);
    let asker = Asker { trader, peer, outbox: outbox.clone(), answers: answered };
    let work = async move { tokio::try_join!(asker.run(), answer(trader, asked, outbox)).map(drop) };
    (Inbox { questions, answers }, outgoing, work)
}

impl Inbox {
    /// Gives back any message that is not for it.
    pub fn take(&self, message: Message) -> Result<Option<Message>, ExchangeError> {
        let is_taken = match message {
            Message::Question(question) => self.questions.try_send(question).is_ok(),
            Message::Answer(answer) => self.answers.try_send(answer).is_ok(),
            other => return Ok(Some(other)),
        };
        is_taken.then_some(None).ok_or(ExchangeError::Protocol)
    }
}

async fn answer(
    trader: &Trader,
    mut asked: mpsc::Receiver<Question>,
    outbox: mpsc::Sender<Message>,
) -> Result<(), LinkError> {
    let mut kept = None;
    while let Some(question) = asked.recv().await {
        let rows = match question {
            Question::Close => {
                kept = None;
                continue;
            }
            Question::Open { .. } => trader.site.view(),
            _ => kept.take().ok_or(ExchangeError::Protocol)?,
        };
        let authority = trader.with(|exchange, _, log| exchange.authority(log).cloned());
        let (answer, rows) =
            read(trader, move || (transfer::answer(&rows, authority.as_ref(), &question), rows)).await;
        if let Some(answer) = answer {
            kept = Some(rows);
            let _ = outbox.send(Message::Answer(answer)).await;
        }
    }
    Ok(())
}

impl Asker<'_> {
    async fn run(mut self) -> Result<(), LinkError> {
        let (trader, peer, mut is_audited) = (self.trader, self.peer, false);
        let mut at_odds = trader.at_odds.subscribe();
        loop {
            is_audited &= at_odds.borrow().contains(&peer);
            drop(at_odds.wait_for(|sites| sites.contains(&peer)).await);
            tokio::time::sleep(LOOK_EVERY).await;
            let (is_behind, has_diverged) = trader.with(|exchange, now, log| {
                (exchange.needs_transfer(now, log, peer), exchange.diverged(log).contains(&peer))
            });
            is_audited &= has_diverged;
            if is_behind {
                let only_one = trader.transferring.write().await;
                if !trader.with(|exchange, now, log| exchange.needs_transfer(now, log, peer)) {
                    continue;
                }
                let outcome = match self.catch_up(false).await {
                    Err(LinkError::Refused(Refusal::Transfer(TransferError::Mismatch))) => {
                        self.catch_up(true).await
                    }
                    outcome => outcome,
                };
                match outcome {
                    Ok(true) => {}
                    Ok(false) | Err(LinkError::Refused(Refusal::Transfer(TransferError::Overtaken))) => {
                        drop(only_one);
                        self.say(Question::Close).await;
                        tokio::time::sleep(RETRY_TRANSFER_AFTER).await;
                    }
                    Err(error) => return Err(error),
                }
            } else if has_diverged && !is_audited {
                is_audited = self.audit().await?;
                tokio::time::sleep(RETRY_AUDIT_AFTER).await;
            }
        }
    }

    /// Returns whether the peer had a state to give.
    async fn catch_up(&mut self, is_thorough: bool) -> Result<bool, LinkError> {
        let (site, id) = (&self.trader.site, rand::random());
        let take = async |step| site.transfer(id, step).await.map_err(LinkError::Refused);
        let Some(summit) = self.open(&site.view()).await? else { return Ok(false) };
        take(Step::Begin(summit.clone())).await?;
        tracing::warn!(site = %self.peer, "the log cannot bring this site up to date, so it compares states instead");
        let (rows, theirs) = (site.view(), summit.clone());
        let mut inquiry =
            begin(self.trader, &rows, move |rows| Inquiry::for_transfer(rows, &theirs, is_thorough)).await;
        while let Some(steps) = self.ask(&mut inquiry, &rows).await? {
            for step in steps {
                take(step).await?;
            }
        }
        tracing::info!(csn = summit.csn().0, "adopting another site's state");
        let staged = site.view();
        take(read(self.trader, move || inquiry.conclude(&staged, &summit)).await).await.map(|()| true)
    }

    /// Returns whether both ends were still at the same commit, so that it could be done.
    async fn audit(&mut self) -> Result<bool, LinkError> {
        let rows = self.trader.site.view();
        if self.open(&rows).await?.is_none_or(|summit| summit.csn() != rows.log().csn()) {
            self.say(Question::Close).await;
            return Ok(false);
        }
        let (mut inquiry, mut paths) = (begin(self.trader, &rows, Inquiry::for_audit).await, BTreeSet::new());
        while let Some(steps) = self.ask(&mut inquiry, &rows).await? {
            let differences = steps.iter().flat_map(Step::differences);
            paths.extend(differences.take(MAX_REPORTED).map(|difference| path(&rows, difference)));
            if paths.len() >= MAX_REPORTED {
                self.say(Question::Close).await;
                break;
            }
        }
        tracing::error!(site = %self.peer, ?paths, "ALARM: these differ at that site, after the same commits");
        self.trader.differing.lock().insert(self.peer, paths.into_iter().collect());
        Ok(true)
    }

    /// Returns where the peer's commits end, unless it has nothing to compare just now.
    async fn open(&mut self, rows: &View) -> Result<Option<Box<Summit>>, LinkError> {
        match self.round_trip(block_in_place(|| Question::open(&rows.log()))).await? {
            Answer::Summit(summit) => Ok(summit),
            _ => Err(ExchangeError::Protocol.into()),
        }
    }

    /// Returns `None` once there is no more to find.
    async fn ask(&mut self, inquiry: &mut Inquiry, rows: &View) -> Result<Option<Vec<Step>>, LinkError> {
        let question = inquiry.question();
        if question == Question::Close {
            self.say(question).await;
            return Ok(None);
        }
        let (answer, mut ours, rows) = (self.round_trip(question).await?, inquiry.clone(), rows.clone());
        let steps;
        (steps, *inquiry) = read(self.trader, move || (ours.hear(&rows, answer), ours)).await;
        Ok(Some(steps?))
    }

    async fn round_trip(&mut self, question: Question) -> Result<Answer, LinkError> {
        self.say(question).await;
        let answer = tokio::time::timeout(ANSWER_WITHIN, self.answers.recv()).await;
        Ok(answer.ok().flatten().ok_or(ExchangeError::Protocol)?)
    }

    async fn say(&self, question: Question) {
        let _ = self.outbox.send(Message::Question(question)).await;
    }
}

/// Reading cannot be called off, so a link that flaps could otherwise pile up scans of the whole tree.
async fn read<T: Send + 'static>(trader: &Trader, work: impl FnOnce() -> T + Send + 'static) -> T {
    let turn = trader.reading.clone().lock_owned().await;
    blocking(move || {
        let _turn = turn;
        work()
    })
    .await
}

async fn begin(
    trader: &Trader,
    rows: &View,
    new: impl FnOnce(&dyn Rows) -> Inquiry + Send + 'static,
) -> Inquiry {
    let rows = rows.clone();
    read(trader, move || new(&rows)).await
}

/// Where an object wants to be, here or else at the peer. It need not be shown.
fn path(rows: &View, (spot, theirs): &Difference) -> String {
    let view = rows.tree();
    let place_of =
        |id: ObjectId| Some(view.object(id).filter(|_| id != ObjectId::ROOT)?.trunk().place.clone());
    let at_peer = match theirs {
        Some(Piece::Object(object)) if spot.object != ObjectId::ROOT => Some(object.trunk().place.clone()),
        _ => None,
    };
    let places =
        std::iter::successors(place_of(spot.object).or(at_peer), |place: &Place| place_of(place.parent));
    let mut names: Vec<String> = places.map(|place| Name::to_string(&place.name)).collect();
    names.reverse();
    if names.is_empty() { ".".to_owned() } else { names.join("/") }
}
