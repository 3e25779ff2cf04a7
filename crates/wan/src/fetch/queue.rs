//! The order in which one peer's asks are answered. It is chosen as late as possible, so the peer
//! can ask far ahead without putting anything in the way of what it asks for next.

use std::collections::{BTreeMap, HashMap, HashSet};

use hawser_content::{Blob, Hint};

use super::FetchError;
use super::class::{ByClass, Class, Order, Way};
use super::message::{Ask, FileTag, MAX_ASKS, Ticket};
use super::patch::Offer;

/// An ask that has not been answered yet.
#[derive(Debug)]
pub struct Pending {
    pub ticket: Ticket,
    pub class: Class,
    pub ask: Ask,
    pub search: Search,
}

impl Pending {
    pub fn is_found(&self) -> bool {
        matches!(self.search, Search::Found(_))
    }
}

/// How far the search for a blob has got.
#[derive(Clone, Debug)]
pub enum Search {
    NotBegun,
    /// It was not in the store, and there is no point in waiting any longer for it to arrive.
    Waited,
    Found(Blob),
    Failed,
    /// It is in the store, but the asker would rather have a patch.
    Wished,
    Offered(Box<Offer>),
}

#[derive(Default)]
pub struct AskQueue {
    lines: ByClass<Line>,
    next_ticket: Ticket,
    /// Also those that have left the queue to wait for their blob.
    unanswered: usize,
    /// How many of those in the queue have their blob with them.
    found: usize,
    arrivals: u64,
    /// The asks that have yet to be sent in full.
    unclear: HashSet<Ticket>,
    /// It gives out nothing for now.
    pub is_shut: bool,
}

#[derive(Default)]
struct Line {
    /// By round, and then by arrival.
    waiting: BTreeMap<(u64, u64), Pending>,
    /// For files that take turns: the round of each one's last ask.
    rounds: HashMap<FileTag, u64>,
    /// Bytes sent, over the class's weight. An idle class does not save up a claim.
    served: u64,
}

impl AskQueue {
    pub fn push(&mut self, class: Class, asks: Vec<Ask>) -> Result<(), FetchError> {
        self.push_some(class, asks.into_iter().map(Some).collect()).map(drop)
    }

    /// Returns the tickets of those that are unclear.
    pub fn push_some(&mut self, class: Class, asks: Vec<Option<Ask>>) -> Result<Vec<Ticket>, FetchError> {
        self.unanswered += asks.len();
        if self.unanswered > MAX_ASKS * Class::ALL.len() {
            return Err(FetchError::TooManyAsks);
        }
        let mut unclear = Vec::new();
        for ask in asks {
            let ticket = self.next_ticket.take();
            match ask {
                Some(ask) => self.take_in(ticket, class, ask)?,
                None => unclear.push(ticket),
            }
        }
        self.unclear.extend(&unclear);
        Ok(unclear)
    }

    /// Takes asks that had been unclear.
    pub fn clarify(&mut self, class: Class, asks: Vec<(Ticket, Ask)>) -> Result<(), FetchError> {
        asks.into_iter().try_for_each(|(ticket, ask)| match self.unclear.remove(&ticket) {
            true => self.take_in(ticket, class, ask),
            false => Err(FetchError::TooManyAsks),
        })
    }

    fn take_in(&mut self, ticket: Ticket, class: Class, ask: Ask) -> Result<(), FetchError> {
        if !ask.hint.as_ref().is_none_or(Hint::is_bounded) {
            return Err(FetchError::TooManyAsks);
        }
        self.put_back(Pending { ticket, class, ask, search: Search::NotBegun });
        Ok(())
    }

    /// Queues an ask that was taken out and not answered.
    pub fn put_back(&mut self, pending: Pending) {
        let class = pending.class;
        let served = self.next_class(class.way()).map_or(0, |busy| self.lines[busy].served);
        let line = &mut self.lines[class];
        if line.waiting.is_empty() {
            line.served = served;
        }
        self.arrivals += 1;
        self.found += usize::from(pending.is_found());
        let place = match class.order() {
            // It weighs nothing, and work or further asks wait for it.
            _ if pending.ask.wish.is_some() || matches!(pending.search, Search::Offered(_)) => {
                (0, self.arrivals)
            }
            Order::OldestFirst => (1, self.arrivals),
            Order::InTurn => {
                let current = line.waiting.range((1, 0)..).next().map_or(1, |(&(round, _), _)| round);
                let round = line.rounds.entry(pending.ask.file()).and_modify(|round| *round += 1);
                (*round.or_insert(current), self.arrivals)
            }
        };
        line.waiting.insert(place, pending);
    }

    pub fn hurry(&mut self, file: FileTag) {
        for pending in self.take_out(file) {
            self.put_back(Pending { class: Class::Urgent, ..pending });
        }
    }

    pub fn cancel(&mut self, file: FileTag) {
        for pending in self.take_out(file) {
            self.put_back(Pending { class: Class::Urgent, search: Search::Failed, ..pending });
        }
    }

    fn take_out(&mut self, file: FileTag) -> Vec<Pending> {
        let mut taken = Vec::new();
        for class in Class::ALL.into_iter().filter(|&class| class.way() == Way::Bulk) {
            let line = &mut self.lines[class];
            line.rounds.remove(&file);
            let asks = line.waiting.extract_if(.., |_, pending| pending.ask.file() == file);
            taken.extend(asks.map(|(_, pending)| pending));
        }
        self.found -= taken.iter().filter(|pending| pending.is_found()).count();
        taken
    }

    pub fn blobs_in_memory(&self) -> usize {
        self.found
    }

    pub fn len(&self, way: Way) -> usize {
        Class::ALL.into_iter().filter(|it| it.way() == way).map(|it| self.lines[it].waiting.len()).sum()
    }

    pub fn is_empty(&self, way: Way) -> bool {
        self.is_shut || self.next_class(way).is_none()
    }

    /// The ask to answer next. It must come back to [`Self::answered`] or [`Self::put_back`].
    pub fn pop(&mut self, way: Way) -> Option<Pending> {
        let class = self.next_class(way).filter(|_| !self.is_shut)?;
        let line = &mut self.lines[class];
        let ((round, _), pending) = line.waiting.pop_first()?;
        if line.rounds.get(&pending.ask.file()) == Some(&round) {
            line.rounds.remove(&pending.ask.file());
        }
        self.found -= usize::from(pending.is_found());
        Some(pending)
    }

    pub fn answered(&mut self, class: Class, bytes: usize) {
        self.unanswered -= 1;
        self.lines[class].served += bytes as u64 * Class::Urgent.weight() / class.weight();
    }

    fn next_class(&self, way: Way) -> Option<Class> {
        let busy = Class::ALL
            .into_iter()
            .filter(|&class| class.way() == way && !self.lines[class].waiting.is_empty());
        busy.min_by_key(|&class| self.lines[class].served)
    }
}

#[cfg(test)]
mod tests {
    use hawser_content::BlobId;

    use super::*;

    fn tag(file: u8) -> FileTag {
        BlobId([file; 32]).into()
    }

    fn push(queue: &mut AskQueue, class: Class, file: u8, count: usize) -> Result<(), FetchError> {
        let ask = Ask { id: BlobId([file; 32]), part_of: None, hint: None, relayed: None, wish: None };
        queue.push(class, vec![ask; count])
    }

    /// The files that the next answers are for.
    fn serve(queue: &mut AskQueue, answers: usize) -> Vec<u8> {
        let mut serve_one = || {
            let pending = queue.pop(Way::Bulk).unwrap();
            queue.answered(pending.class, 1000);
            pending.ask.id.0[0]
        };
        (0..answers).map(|_| serve_one()).collect()
    }

    #[test]
    fn small_asks_overtake_large_ones_without_starving_them() {
        let mut queue = AskQueue::default();
        push(&mut queue, Class::Large, 1, 500).unwrap();
        serve(&mut queue, 100);
        push(&mut queue, Class::Small, 2, 500).unwrap();
        assert_eq!(serve(&mut queue, 7), [2, 1, 2, 2, 1, 2, 2]);
    }

    #[test]
    fn large_files_take_turns_until_one_is_hurried() {
        let mut queue = AskQueue::default();
        push(&mut queue, Class::Large, 1, 500).unwrap();
        serve(&mut queue, 100);
        push(&mut queue, Class::Large, 2, 500).unwrap();
        assert_eq!(serve(&mut queue, 4), [1, 2, 1, 2]);
        queue.hurry(tag(2));
        assert_eq!(serve(&mut queue, 66).iter().filter(|&&file| file == 1).count(), 2);
    }

    #[test]
    fn an_unclear_ask_keeps_its_ticket_and_is_taken_in_full_once() {
        let mut queue = AskQueue::default();
        let ask = Ask { id: BlobId([1; 32]), part_of: None, hint: None, relayed: None, wish: None };
        assert_eq!(queue.push_some(Class::Small, vec![None, Some(ask.clone())]).unwrap(), [Ticket(0)]);
        queue.clarify(Class::Small, vec![(Ticket(0), ask.clone())]).unwrap();
        assert_eq!([(); 2].map(|()| queue.pop(Way::Bulk).unwrap().ticket), [Ticket(1), Ticket(0)]);
        assert!(queue.clarify(Class::Small, vec![(Ticket(0), ask)]).is_err());
    }

    #[test]
    fn a_peer_cannot_queue_without_bound() {
        let mut queue = AskQueue::default();
        push(&mut queue, Class::Small, 1, MAX_ASKS * Class::ALL.len()).unwrap();
        // Not even by asking for what it then has to wait for.
        queue.pop(Way::Bulk);
        assert!(push(&mut queue, Class::Small, 1, 1).is_err());
    }
}
