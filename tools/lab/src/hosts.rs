//! One lab on several real machines, its hosts.
//!
//! Every host runs the same program on the same topology, makes the same cuts, and runs only its own sites' nodes. Hosts
//! pass each other packets (`net/trunk.rs`) and values, and nothing else. With three hosts, the first has sites 1, 4, 7 and so on.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::client::retry;
use crate::error::{Doing, Error, Result};
use crate::lab::Lab;

/// How much later than another a host may be started.
const PATIENCE: Duration = Duration::from_secs(120);

/// The machines that a lab is spread over. They trust their network.
#[derive(Clone, Debug)]
pub struct Hosts {
    /// Each listens on its own, by TCP and UDP.
    pub addresses: Vec<SocketAddr>,
    /// This one's position among them.
    pub here: usize,
}

impl Hosts {
    /// The host of the site at this position, if that is another.
    pub(crate) fn elsewhere(&self, site: usize) -> Option<SocketAddr> {
        let host = site % self.addresses.len();
        (host != self.here).then(|| self.addresses[host])
    }
}

/// A connection to every host, this one too.
pub(crate) struct Table {
    here: usize,
    streams: Mutex<Vec<TcpStream>>,
    heard: Arc<(Mutex<Heard>, Condvar)>,
}

#[derive(Default)]
struct Heard {
    /// By topic and host, oldest first.
    values: HashMap<String, BTreeMap<usize, Vec<Value>>>,
    gone: Vec<usize>,
}

impl Table {
    pub fn join(hosts: &Hosts) -> Result<Self> {
        let own = hosts.addresses.get(hosts.here).ok_or_else(|| Error::Invalid("no such host".into()))?;
        Self::join_on(TcpListener::bind(own).doing(format_args!("listen on {own}"))?, hosts)
    }

    fn join_on(listener: TcpListener, hosts: &Hosts) -> Result<Self> {
        let call = |address: &SocketAddr| {
            retry(&format!("the host at {address}"), PATIENCE, || {
                let mut stream = TcpStream::connect(address).doing("connect")?;
                stream.set_nodelay(true).and_then(|()| writeln!(stream, "{}", hosts.here)).doing("greet")?;
                Ok(stream)
            })
        };
        let streams = hosts.addresses.iter().map(call).collect::<Result<Vec<_>>>()?;
        let heard = Arc::<(Mutex<Heard>, Condvar)>::default();
        for stream in listener.incoming().take(streams.len()) {
            let (stream, heard) = (stream.doing("accept a host")?, Arc::clone(&heard));
            thread::spawn(move || listen(stream, &heard));
        }
        Ok(Self { here: hosts.here, streams: Mutex::new(streams), heard })
    }

    fn share<T: Serialize + DeserializeOwned>(&self, topic: &str, value: &T) -> io::Result<Vec<T>> {
        let line = serde_json::to_string(&(topic, value))? + "\n";
        let hosts = {
            let mut streams = self.streams.lock();
            streams.iter_mut().try_for_each(|stream| stream.write_all(line.as_bytes()))?;
            streams.len()
        };
        let mut heard = self.heard.0.lock();
        let mut next_from = |host| loop {
            let values = heard.values.entry(topic.into()).or_default().entry(host).or_default();
            if !values.is_empty() {
                return Ok(serde_json::from_value(values.remove(0))?);
            }
            if heard.gone.contains(&host) {
                return Err(io::Error::other(format!("host {host} has left host {}", self.here)));
            }
            self.heard.1.wait(&mut heard);
        };
        (0..hosts).map(&mut next_from).collect()
    }
}

fn listen(stream: TcpStream, (heard, changed): &(Mutex<Heard>, Condvar)) {
    let mut lines = BufReader::new(stream).lines().map_while(io::Result::ok);
    let Some(host) = lines.next().and_then(|line| line.parse().ok()) else { return };
    for (topic, value) in lines.map_while(|line| serde_json::from_str::<(String, Value)>(&line).ok()) {
        heard.lock().values.entry(topic).or_default().entry(host).or_default().push(value);
        changed.notify_all();
    }
    heard.lock().gone.push(host);
    changed.notify_all();
}

impl Lab {
    /// Whether this host runs that site or node. Only then does it have its mount, its process and its count of bytes.
    pub fn is_here(&self, at: &str) -> bool {
        self.options.hosts.as_ref().is_none_or(|hosts| hosts.elsewhere(self.first(at).site).is_none())
    }

    /// Those of [`Self::sites`] that this host runs.
    pub fn sites_here(&self) -> Vec<String> {
        self.sites().into_iter().filter(|site| self.is_here(site)).collect()
    }

    /// Waits until every host has given a value on this topic, and returns them in the hosts' order.
    pub fn gather<T: Serialize + DeserializeOwned>(&self, topic: &str, value: T) -> Result<Vec<T>> {
        match &self.table {
            Some(table) => table.share(topic, &value).doing(format_args!("gather {topic}")),
            None => Ok(vec![value]),
        }
    }

    /// Waits until every host has come to this point.
    pub fn meet(&self) -> Result<()> {
        self.gather("the hosts", ()).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_get_each_others_values_in_order_and_notice_one_that_leaves() {
        let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = Vec::from_iter(listeners.iter().map(|it| it.local_addr().unwrap()));
        thread::scope(|scope| {
            for (here, listener) in listeners.into_iter().enumerate() {
                let hosts = Hosts { addresses: addresses.clone(), here };
                scope.spawn(move || {
                    let table = Table::join_on(listener, &hosts).unwrap();
                    assert_eq!(table.share("n", &here).unwrap(), [0, 1, 2]);
                    assert_eq!(table.share("n", &(here + 3)).unwrap(), [3, 4, 5]);
                    assert!(here == 2 || table.share("n", &0).is_err());
                });
            }
        });
    }
}
