//! A thread of the gate's whose requests the node answers differently. It lasts as long as the gate, so no program gets its number.

use std::sync::mpsc;
use std::thread;

use rustix::thread::gettid;

pub(super) struct KnownThread {
    pub id: u32,
    work: mpsc::Sender<Box<dyn FnOnce() + Send>>,
}

impl KnownThread {
    pub fn start(name: &str) -> Option<Self> {
        let (started, has_started) = mpsc::channel();
        let (work, wanted) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let serve = move || {
            let _ = started.send(gettid().as_raw_nonzero().get() as u32);
            wanted.iter().for_each(|work| work());
        };
        thread::Builder::new().name(name.into()).spawn(serve).ok()?;
        Some(Self { id: has_started.recv().ok()?, work })
    }

    pub fn run<T: Send + 'static>(&self, work: impl FnOnce() -> Option<T> + Send + 'static) -> Option<T> {
        let (done, is_done) = mpsc::channel();
        self.work.send(Box::new(move || drop(done.send(work())))).ok()?;
        is_done.recv().ok()?
    }
}
