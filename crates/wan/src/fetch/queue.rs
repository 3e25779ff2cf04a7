//! The order in which a peer's asks are answered: first come within a class, and an equal share of
//! the bytes for each class that has any waiting.

use std::collections::VecDeque;

use hawser_content::BlobId;

use super::FetchError;
use super::message::{ByClass, Class, MAX_ASKS};

#[derive(Default)]
pub struct AskQueue {
    waiting: ByClass<VecDeque<BlobId>>,
    /// The bytes sent for each class. An idle class does not save up a claim.
    sent_bytes: ByClass<u64>,
}

impl AskQueue {
    pub fn push(&mut self, class: Class, ids: Vec<BlobId>) -> Result<(), FetchError> {
        if self.waiting[class].len() + ids.len() > MAX_ASKS {
            return Err(FetchError::TooManyAsks);
        }
        if self.waiting[class].is_empty() {
            self.sent_bytes[class] = self.next_class().map_or(0, |busy| self.sent_bytes[busy]);
        }
        self.waiting[class].extend(ids);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.next_class().is_none()
    }

    /// The ask to answer next. Tell [`Self::charge`] what the answer weighed.
    pub fn pop(&mut self) -> Option<(Class, BlobId)> {
        let class = self.next_class()?;
        Some((class, self.waiting[class].pop_front()?))
    }

    pub fn charge(&mut self, class: Class, bytes: u64) {
        self.sent_bytes[class] += bytes;
    }

    fn next_class(&self) -> Option<Class> {
        let busy = Class::ALL.into_iter().filter(|&class| !self.waiting[class].is_empty());
        busy.min_by_key(|&class| self.sent_bytes[class])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn serve(queue: &mut AskQueue, answers: usize) -> Vec<Class> {
        let mut serve_one = || {
            let (class, _) = queue.pop().unwrap();
            queue.charge(class, if class == Class::Large { 4000 } else { 1000 });
            class
        };
        (0..answers).map(|_| serve_one()).collect()
    }

    #[test]
    fn small_asks_overtake_large_ones_without_starving_them() {
        let mut queue = AskQueue::default();
        queue.push(Class::Large, vec![BlobId([0; 32]); 500]).unwrap();
        serve(&mut queue, 100);
        queue.push(Class::Small, vec![BlobId([1; 32]); 500]).unwrap();
        let order = serve(&mut queue, 100);
        assert_eq!(order[0], Class::Small);
        assert_eq!(order.iter().filter(|&&class| class == Class::Large).count(), 20);
    }

    #[test]
    fn a_peer_cannot_queue_without_bound() {
        let mut queue = AskQueue::default();
        queue.push(Class::Small, vec![BlobId([0; 32]); MAX_ASKS]).unwrap();
        assert!(queue.push(Class::Small, vec![BlobId([0; 32])]).is_err());
    }
}
