//! An instrument that appends to one file for as long as it runs, and never syncs.

use std::fs::File;
use std::io::Write;

use rand::Rng;

use super::content::line;
use super::patterns::close;
use super::session::{Session, state_of};
use crate::history::{Error, Micros, Op, Outcome};
use crate::layout::open_log;

/// Its open file, and when that was opened.
#[derive(Default)]
pub struct Logger(Option<(File, Micros)>);

impl Logger {
    /// Returns the mean pause after it, in ms.
    pub fn step(&mut self, session: &mut Session) -> u64 {
        let (path, item, now) = (open_log(&session.post.node), rand::random::<u64>() >> 28, session.now());
        let written = session.change(Op::Append(path.clone(), item), |path| {
            let (mut file, opened) = match self.0.take() {
                Some(open) => open,
                None => (File::options().append(true).open(path)?, now),
            };
            file.write_all(line(item).as_bytes()).map_err(|error| Error::from(error).since(opened))?;
            self.0 = Some((file, opened));
            Ok::<_, Error>(())
        });
        if written && session.rng.random_ratio(1, 5) {
            session.call(Op::State(path.clone()), |top| Ok(Outcome::State(state_of(&top.join(path))?)));
        }
        400
    }

    pub fn finish(self, session: &mut Session) {
        if let Some((file, opened)) = self.0 {
            let op = Op::Close(open_log(&session.post.node));
            session.change(op, |_| close(file).map_err(|error| error.since(opened)));
        }
    }
}
