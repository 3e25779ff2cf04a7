//! What the names of nodes stand for.
//!
//! Nobody waits for a name server to repeat itself. A name's addresses are remembered, and using the name starts a
//! look-up in the background, whose answer joins the attempt if it comes in time. No answer, right or wrong,
//! displaces the address at which the node last proved who it is.
//!
//! So when a vessel's name server is out of reach, or a harbour's portal answers in its place, `skarv-1` still finds
//! `skarv-2` where it was. When `skarv-2` has really moved, the old address fails and the new one is tried beside it.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::socket::{Connected, Dial};

/// How old an answer may grow while connections to the name are being tried, and while none is. Look-ups may be paid for.
const FRESH_IN_USE: Duration = Duration::from_secs(8);
const FRESH_AT_REST: Duration = Duration::from_secs(3600);
/// The pause after a look-up that failed. It doubles, up to those.
const FIRST_RETRY: Duration = Duration::from_millis(500);
/// The start that each address of a name has on the next (RFC 8305).
const STAGGER: Duration = Duration::from_millis(250);

type Resolver = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// A node's cache of names, each as `HOST:PORT`. Clones share it.
#[derive(Clone)]
pub struct Names {
    entries: watch::Sender<BTreeMap<String, Entry>>,
    resolver: Arc<Resolver>,
}

/// What of [`Names`] outlasts a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remembered(BTreeMap<String, Known>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Known {
    /// Where the node last proved who it is.
    proven: Option<SocketAddr>,
    /// What a name server last said.
    answer: Vec<SocketAddr>,
    /// Where it last called from, if it is of this site.
    caller: Option<SocketAddr>,
}

#[derive(Default)]
struct Entry {
    known: Known,
    is_being_looked_up: bool,
    looked_up: Option<Instant>,
    /// How many look-ups in a row have failed, and what the last one said.
    failures: Option<(u32, String)>,
}

impl Default for Names {
    fn default() -> Self {
        Self::new(Remembered::default())
    }
}

impl Names {
    /// Starts from what an earlier run knew, and asks the system's resolver.
    pub fn new(remembered: Remembered) -> Self {
        Self::with_resolver(remembered, Arc::new(|name| Ok(name.to_socket_addrs()?.collect())))
    }

    fn with_resolver(Remembered(known): Remembered, resolver: Arc<Resolver>) -> Self {
        let entries = known.into_iter().map(|(name, known)| (name, Entry { known, ..Entry::default() }));
        Self { entries: watch::Sender::new(entries.collect()), resolver }
    }

    /// What to give [`Self::new`] at the next start.
    pub fn remembered(&self) -> Remembered {
        let entries = self.entries.borrow();
        let known = entries.iter().map(|(name, entry)| (name.clone(), entry.known.clone()));
        Remembered(known.filter(|(_, known)| *known != Known::default()).collect())
    }

    /// Has these looked up now and then, so that they are known before they are needed. Call it often.
    pub fn keep_fresh<'a>(&self, names: impl IntoIterator<Item = &'a String>) {
        names.into_iter().for_each(|name| self.refresh(name, FRESH_AT_REST));
    }

    /// Waits up to `limit` for a recent answer. The error is `NotFound` if a name server denies that there is such a name.
    pub async fn look_up(&self, name: &str, limit: Duration) -> io::Result<Vec<SocketAddr>> {
        if let Ok(number) = name.parse() {
            return Ok(vec![number]);
        }
        self.refresh(name, FRESH_IN_USE);
        let mut entries = self.entries.subscribe();
        let _ = timeout(limit, entries.wait_for(|entries| !entries[name].is_being_looked_up)).await;
        let entry = &self.entries.borrow()[name];
        match &entry.failures {
            None if !entry.is_being_looked_up => Ok(entry.known.answer.clone()),
            None => Err(io::Error::new(io::ErrorKind::TimedOut, "no name server has answered yet")),
            Some((_, said)) => {
                // The standard library passes on only the words for EAI_AGAIN: those of glibc, or of musl.
                let is_denied = !said.contains("Temporary failure") && !said.contains("Try again");
                Err(match is_denied {
                    true => io::Error::new(io::ErrorKind::NotFound, format!("the name is unknown ({said})")),
                    false => io::Error::new(io::ErrorKind::TimedOut, "no name server answers"),
                })
            }
        }
    }

    /// Starts a look-up, unless one is under way or recent. It has a thread of its own, since it cannot be
    /// interrupted, and a runtime that stops waits for its blocking tasks.
    fn refresh(&self, name: &str, fresh_for: Duration) {
        let begin = |entries: &mut BTreeMap<String, Entry>| {
            let entry = entries.entry(name.to_owned()).or_default();
            let retry = entry.failures.as_ref().map(|(count, _)| FIRST_RETRY * 2u32.saturating_pow(*count));
            let pause = fresh_for.min(retry.unwrap_or(fresh_for));
            let is_due = !entry.is_being_looked_up && entry.looked_up.is_none_or(|at| at.elapsed() >= pause);
            entry.is_being_looked_up |= is_due;
            is_due
        };
        if is_name(name) && self.entries.send_if_modified(begin) {
            let (names, asked) = (self.clone(), name.to_owned());
            let ask = move || names.take_answer(&asked, (names.resolver)(&asked));
            if let Err(error) = std::thread::Builder::new().name("look-up".into()).spawn(ask) {
                self.take_answer(name, Err(error));
            }
        }
    }

    fn take_answer(&self, name: &str, answer: io::Result<Vec<SocketAddr>>) {
        self.update(name, |entry| {
            (entry.is_being_looked_up, entry.looked_up) = (false, Some(Instant::now()));
            let (count, old) = (entry.failures.take().map_or(0, |(count, _)| count), &entry.known.answer);
            match answer {
                // Servers shuffle their answers, which is no news to write down.
                Ok(new) if new.len() == old.len() && new.iter().all(|at| old.contains(at)) => {}
                Ok(new) => entry.known.answer = new,
                Err(error) => entry.failures = Some((count + 1, error.to_string())),
            }
        });
    }

    fn update(&self, name: &str, change: impl FnOnce(&mut Entry)) {
        if is_name(name) {
            self.entries.send_modify(|entries| change(entries.entry(name.to_owned()).or_default()));
        }
    }

    pub(crate) fn note_proven(&self, name: &str, at: SocketAddr) {
        self.update(name, |entry| entry.known.proven = Some(at));
    }

    /// A node of this site, which goes by `name`, has called from `host`.
    pub(crate) fn note_caller(&self, name: &str, host: IpAddr) {
        if let Some(port) = port_of(name) {
            self.update(name, |entry| entry.known.caller = Some((host.to_canonical(), port).into()));
        }
    }

    /// Where `name` may be, the likeliest first. An address may come twice.
    pub(crate) fn candidates(&self, name: &str) -> Vec<SocketAddr> {
        let known = self.entries.borrow().get(name).map(|entry| entry.known.clone()).unwrap_or_default();
        name.parse().into_iter().chain(known.proven).chain(known.answer).chain(known.caller).collect()
    }

    /// Connects to all addresses of `name` side by side, and gives each connection in turn to `prove`, until that
    /// finds the right node on one.
    pub(crate) async fn reach<T, Proof: Future<Output = io::Result<T>>>(
        &self,
        name: &str,
        dial: Dial,
        prove: impl Fn(Connected) -> Proof,
    ) -> io::Result<T> {
        let (at, proof) = self.try_all(name, dial, prove).await?;
        self.note_proven(name, at);
        Ok(proof)
    }

    /// A connection to whatever answers first at an address of `name`.
    pub(crate) async fn connect(&self, name: &str, dial: Dial) -> io::Result<Connected> {
        Ok(self.try_all(name, dial, |connected| async { Ok(connected) }).await?.1)
    }

    async fn try_all<T, Proof: Future<Output = io::Result<T>>>(
        &self,
        name: &str,
        dial: Dial,
        prove: impl Fn(Connected) -> Proof,
    ) -> io::Result<(SocketAddr, T)> {
        let mut look_up = std::pin::pin!(self.look_up(name, dial.limit));
        let (mut tried, mut attempts) = (Vec::new(), FuturesUnordered::new());
        // The further an attempt got, the more its failure says.
        let (mut unproven, mut unconnected, mut answer) = (None, None, None);
        loop {
            for at in self.candidates(name) {
                if !tried.contains(&at) {
                    tried.push(at);
                    let start = STAGGER * attempts.len() as u32;
                    attempts.push(async move {
                        if !start.is_zero() {
                            sleep(start).await;
                        }
                        (at, dial.connect(at).await)
                    });
                }
            }
            // That a node is down must be known at once, so a refusal does not wait for the name server.
            if attempts.is_empty() && (answer.is_some() || !tried.is_empty()) {
                let failure = unproven.or(unconnected).or(answer.and_then(Result::err));
                return Err(failure.unwrap_or_else(|| io::Error::other("the name has no address")));
            }
            tokio::select! {
                said = &mut look_up, if answer.is_none() => answer = Some(said),
                Some((at, outcome)) = attempts.next() => match outcome {
                    Ok(connected) => match prove(connected).await {
                        Ok(proof) => return Ok((at, proof)),
                        Err(error) => unproven = Some(error),
                    },
                    Err(error) => unconnected = Some(error),
                },
            }
        }
    }
}

pub(crate) fn is_name(address: &str) -> bool {
    address.parse::<SocketAddr>().is_err()
}

pub(crate) fn port_of(name: &str) -> Option<u16> {
    name.rsplit_once(':')?.1.parse().ok()
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    const NAME: &str = "skarv-2.example:7400";
    const LONG: Duration = Duration::from_secs(60);

    async fn machine() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let at = listener.local_addr().unwrap();
        (listener, at)
    }

    /// A restart, after which the name server says `answer`.
    async fn restarted(names: &Names, answer: Vec<SocketAddr>) -> Names {
        let names = Names::with_resolver(names.remembered(), Arc::new(move |_| Ok(answer.clone())));
        names.look_up(NAME, LONG).await.unwrap();
        names
    }

    fn with_silent_server(names: &Names) -> Names {
        let never = |_: &str| loop {
            std::thread::park();
        };
        Names::with_resolver(names.remembered(), Arc::new(never))
    }

    async fn finds(names: &Names, node: SocketAddr) -> bool {
        let prove = |it: Connected| async move {
            if it.tcp.peer_addr()? == node { Ok(()) } else { Err(io::Error::other("another machine")) }
        };
        names.reach(NAME, Dial::within(LONG), prove).await.is_ok()
    }

    #[tokio::test]
    async fn a_node_is_found_where_it_was_whatever_the_name_server_does() {
        let ((_node, node), (_portal, portal)) = (machine().await, machine().await);
        let names = with_silent_server(&restarted(&Names::default(), vec![node]).await);
        assert!(finds(&names, node).await);
        assert!(finds(&restarted(&names, vec![portal]).await, node).await);
    }

    #[tokio::test]
    async fn a_name_that_has_moved_is_followed_though_its_old_address_answers() {
        let ((_old, old), (_new, new)) = (machine().await, machine().await);
        let names = restarted(&Names::default(), vec![old]).await;
        assert!(finds(&names, old).await && !finds(&names, new).await);
        assert!(finds(&restarted(&names, vec![new]).await, new).await);
    }

    #[tokio::test]
    async fn a_neighbour_is_found_where_it_called_from() {
        let ((_node, node), names) = (machine().await, with_silent_server(&Names::default()));
        let name = format!("skarv-3.example:{}", node.port());
        names.note_caller(&name, node.ip());
        assert_eq!(names.connect(&name, Dial::within(LONG)).await.unwrap().tcp.peer_addr().unwrap(), node);
    }
}
