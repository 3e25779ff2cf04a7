//! Drives [`hawser_replica::transfer`] over one link: catching up from a state when the log no longer goes
//! back far enough, and finding the entries behind a digest that differs.
//!
//! Each end keeps one view for as long as a conversation lasts, and reads it off the runtime's threads.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::{Name, ObjectId, Place, SiteId};
use hawser_replica::transfer::{self, Answer, Difference, Inquiry, Piece, Question, Step, TransferError};
use hawser_replica::{ExchangeError, Message, Refusal};
use hawser_site::{View, blocking};
use tokio::sync::mpsc;

use crate::LinkError;
use crate::log::Trader;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Before trying again with a peer that was not in the right state.
const RETRY_AFTER: Duration = Duration::from_secs(5);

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
            Question::Open => trader.site.view(),
            _ => kept.take().ok_or(ExchangeError::Protocol)?,
        };
        let (answer, rows) = read(trader, move || (transfer::answer(&rows, &question), rows)).await;
        if let Some(mut answer) = answer {
            trader.with(|exchange, _, _| exchange.vouch(&rows.log(), &mut answer));
            kept = Some(rows);
            let _ = outbox.send(Message::Answer(answer)).await;
            trader.stir();
        }
    }
    Ok(())
}

impl Asker<'_> {
    async fn run(mut self) -> Result<(), LinkError> {
        let (trader, peer, mut is_audited) = (self.trader, self.peer, false);
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let (is_behind, has_diverged) = trader.with(|exchange, _, log| {
                (exchange.needs_transfer(log, peer), exchange.diverged().any(|site| site == peer))
            });
            is_audited &= has_diverged;
            if is_behind && let Ok(_only_one) = trader.transferring.try_lock() {
                let outcome = self.catch_up().await;
                match outcome {
                    Ok(true) => continue,
                    Ok(false) | Err(LinkError::Refused(Refusal::Transfer(TransferError::Overtaken))) => {
                        self.say(Question::Close).await
                    }
                    Err(error) => return Err(error),
                }
            } else if has_diverged && !is_audited {
                is_audited = self.audit().await?;
            } else {
                continue;
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// Returns whether the peer had a state to give.
    async fn catch_up(&mut self) -> Result<bool, LinkError> {
        let (site, id) = (&self.trader.site, rand::random());
        let take = async |step| site.transfer(id, step).await.map_err(LinkError::Refused);
        tracing::warn!("this site is older than the log that the fleet keeps, so it compares states instead");
        take(Step::Begin).await?;
        let rows = site.view();
        let (mut inquiry, mut staged) = (begin(self.trader, &rows, Inquiry::for_transfer).await, 0);
        while let Some(differences) = self.ask(&mut inquiry, &rows).await? {
            staged += differences.len();
            for step in Step::staging(&differences) {
                take(step).await?;
            }
        }
        let Some(summit) = inquiry.summit() else { return Ok(false) };
        take(Step::Adopt(summit.clone().into())).await?;
        tracing::info!(differences = staged, csn = summit.csn().0, "caught up from another site's state");
        Ok(true)
    }

    /// Returns whether both ends were still at the same commit, so that it could be done.
    async fn audit(&mut self) -> Result<bool, LinkError> {
        let rows = self.trader.site.view();
        let (mut inquiry, mut paths) = (begin(self.trader, &rows, Inquiry::for_audit).await, BTreeSet::new());
        let is_comparable =
            |inquiry: &Inquiry| inquiry.summit().is_some_and(|it| it.csn() == rows.log().csn());
        while let Some(differences) = self.ask(&mut inquiry, &rows).await? {
            paths.extend(differences.iter().take(MAX_REPORTED).map(|difference| path(&rows, difference)));
            if paths.len() >= MAX_REPORTED || !is_comparable(&inquiry) {
                self.say(Question::Close).await;
                break;
            }
        }
        if is_comparable(&inquiry) {
            tracing::error!(site = %self.peer, ?paths, "ALARM: these differ at that site, after the same commits");
            self.trader.differing.lock().insert(self.peer, paths.into_iter().collect());
        }
        Ok(is_comparable(&inquiry))
    }

    /// One round trip. Returns `None` once there is no more to find, or the peer has nothing to compare.
    async fn ask(
        &mut self,
        inquiry: &mut Inquiry,
        rows: &View,
    ) -> Result<Option<Vec<Difference>>, LinkError> {
        let question = inquiry.question();
        let is_over = question == Question::Close;
        self.say(question).await;
        if is_over {
            return Ok(None);
        }
        let answer = self.answers.recv().await.ok_or(ExchangeError::Protocol)?;
        let (mut ours, rows) = (inquiry.clone(), rows.clone());
        let differences;
        (differences, *inquiry) = read(self.trader, move || (ours.hear(&rows, answer), ours)).await;
        Ok(Some(differences?).filter(|_| inquiry.summit().is_some()))
    }

    async fn say(&self, question: Question) {
        let _ = self.outbox.send(Message::Question(question)).await;
        self.trader.stir();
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

async fn begin(trader: &Trader, rows: &View, new: fn(&dyn hawser_tree::storage::Rows) -> Inquiry) -> Inquiry {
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
