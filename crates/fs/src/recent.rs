//! A map that forgets what has not been used for longest.

use std::collections::HashMap;
use std::hash::Hash;
use std::mem;

/// Remembers at least the last `limit` keys that were used, and at most twice as many.
pub(crate) struct Recent<K, V> {
    young: HashMap<K, V>,
    old: HashMap<K, V>,
    limit: usize,
}

impl<K: Hash + Eq, V> Recent<K, V> {
    pub fn new(limit: usize) -> Self {
        Self { young: HashMap::new(), old: HashMap::new(), limit }
    }

    /// Does not count as a use.
    pub fn get(&self, key: &K) -> Option<&V> {
        self.young.get(key).or_else(|| self.old.get(key))
    }

    /// Nor does this.
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.young.get_mut(key).or_else(|| self.old.get_mut(key))
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let previous = self.remove(&key);
        if self.young.len() >= self.limit {
            self.old = mem::take(&mut self.young);
        }
        self.young.insert(key, value);
        previous
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.young.remove(key).or_else(|| self.old.remove(key))
    }

    /// Those that will be forgotten first come first.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.old.iter().chain(&self.young)
    }

    pub fn len(&self) -> usize {
        self.young.len() + self.old.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_keys_stay_and_the_size_is_bounded() {
        let mut recent = Recent::new(10);
        for key in 1..1000 {
            recent.insert(key, ());
            if key % 9 == 1 {
                assert_eq!(recent.insert(0, ()).is_some(), key > 1);
            }
            assert!(recent.len() <= 20);
        }
        assert!((992..1000).all(|key| recent.get(&key).is_some()));
    }
}
