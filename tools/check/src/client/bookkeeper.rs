//! SQLite: a site adds rows to its own databases, and every site reads everyone's.
//!
//! Each connection is a process of its own. SQLite's locks belong to a process, and one that has
//! mapped a file dies when its node does.

use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;
use std::{env, fs};

use rand::Rng;
use rand::seq::IndexedRandom;
use rusqlite::ffi::SQLITE_IOERR_READ;
use rusqlite::{Connection, ErrorCode, OpenFlags};
use rustix::io::Errno;

use super::session::Session;
use crate::history::{Error, Micros, Op, Outcome};
use crate::layout::{Collection, index_of};

/// Returns the mean pause after it, in ms.
pub fn step(session: &mut Session) -> u64 {
    let database = *[Collection::Rollback, Collection::Wal].choose(&mut session.rng).expect("two modes");
    let may_write = database == Collection::Rollback || index_of(&session.post.node) == 0;
    if may_write && session.rng.random_ratio(2, 3) {
        write(session, &database.path(session.site()));
    } else {
        let site = session.fleet.0.choose(&mut session.rng).expect("some sites").name.clone();
        read(session, &database.path(&site), session.now());
    }
    900
}

fn write(session: &mut Session, path: &str) {
    let mut writer = Connected::to(session, path, session.now());
    for _ in 0..*[1, 4, 12, 40].choose(&mut session.rng).expect("some lengths") {
        let had_locks = session.now();
        if !writer.ask(session, Op::Add(path.into(), rand::random::<u64>() >> 28)) {
            break;
        }
        if session.rng.random_ratio(1, 8) {
            // An idle writer of a log has locks. If it loses them, no connection on its node works until it has closed.
            let is_wal = Collection::at(path) == Some(Collection::Wal);
            read(session, path, if is_wal { had_locks } else { session.now() });
        }
        sleep(Duration::from_millis(session.rng.random_range(0..300)));
    }
    writer.close(session, path);
}

fn read(session: &mut Session, path: &str, opened: Micros) {
    let mut reader = Connected::to(session, path, opened);
    while reader.ask(session, Op::Items(path.into())) && session.rng.random_ratio(1, 3) {
        sleep(Duration::from_millis(session.rng.random_range(0..800)));
    }
    reader.close(session, path);
}

/// A process that runs [`serve`].
struct Connected {
    process: Child,
    answers: BufReader<ChildStdout>,
    opened: Micros,
}

impl Connected {
    fn to(session: &Session, path: &str, opened: Micros) -> Self {
        let mut command = Command::new(env::current_exe().expect("this program has a path"));
        command.args(["sqlite", &session.post.full(path)]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.spawn().expect("this program can be started");
        let answers = BufReader::new(process.stdout.take().expect("it is piped"));
        Self { process, answers, opened }
    }

    /// True if it succeeded.
    fn ask(&mut self, session: &mut Session, op: Op) -> bool {
        let question = serde_json::to_string(&op).expect("an operation is plain data");
        let outcome = session.call(op, |top| {
            // SQLite goes by path, and so would never find out that the mount has gone.
            fs::metadata(top)?;
            let mut answer = String::new();
            _ = writeln!(self.process.stdin.as_ref().expect("it is piped"), "{question}");
            _ = self.answers.read_line(&mut answer);
            let died = |_| Err(Error::from(Errno::IO).during("SQLite died"));
            serde_json::from_str(&answer)
                .unwrap_or_else(died)
                .map_err(|error: Error| error.since(self.opened))
        });
        matches!(outcome, Outcome::Done | Outcome::Items(_))
    }

    fn close(mut self, session: &mut Session, path: &str) {
        session.change(Op::Close(path.into()), |_| self.process.wait().map(drop));
        _ = self.process.wait();
    }
}

/// Does each operation that comes on the standard input, on one connection, and prints its outcome.
pub fn serve(path: &Path) -> anyhow::Result<()> {
    let mut connection = None;
    for line in io::stdin().lines() {
        let op = serde_json::from_str(&line?)?;
        let mut run = || {
            if connection.is_none() {
                connection = Some(connect(path)?);
            }
            let connection = connection.as_ref().expect("it has just been opened");
            let Op::Add(_, item) = op else { return rows(connection).map(Outcome::Items) };
            connection.execute("insert into rows values (?, randomblob(300))", [item as i64])?;
            Ok(Outcome::Done)
        };
        println!("{}", serde_json::to_string(&run().map_err(as_errno))?);
    }
    Ok(())
}

fn connect(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.busy_timeout(Duration::from_secs(1))?;
    connection.pragma_update(None, "synchronous", "full")?;
    Ok(connection)
}

/// All the items, and a `None` if SQLite finds the database unsound.
fn rows(connection: &Connection) -> rusqlite::Result<Vec<Option<u64>>> {
    let mut select = connection.prepare("select item from rows")?;
    let items = select.query_map([], |row| Ok(row.get::<_, i64>(0).ok().map(|item| item as u64)))?;
    let mut items = items.collect::<rusqlite::Result<Vec<_>>>()?;
    let finding = connection.query_one("pragma integrity_check(1)", [], |row| row.get::<_, String>(0))?;
    // This is how it reports a read that failed.
    if finding.contains(&format!("error code={SQLITE_IOERR_READ}")) {
        return Err(rusqlite::Error::SqliteFailure(
            rusqlite::ffi::Error::new(SQLITE_IOERR_READ),
            Some(finding),
        ));
    }
    items.extend((finding != "ok").then_some(None));
    Ok(items)
}

fn as_errno(error: rusqlite::Error) -> Error {
    use ErrorCode::*;
    let errno = match error.sqlite_error_code() {
        Some(DatabaseBusy | DatabaseLocked | FileLockingProtocolFailed) => Errno::AGAIN,
        Some(DiskFull) => Errno::NOSPC,
        Some(SystemIoFailure | CannotOpen | ReadOnly) => Errno::IO,
        _ => Errno::UCLEAN,
    };
    Error { text: format!("{error:?}"), ..errno.into() }
}

/// Makes an empty database.
pub fn make(database: Collection, path: &Path) -> rusqlite::Result<()> {
    let mode = if database == Collection::Wal { "wal" } else { "delete" };
    Connection::open(path)?.execute_batch(&format!(
        "pragma journal_mode = {mode}; create table rows (item, filler); create index by_item on rows (item)"
    ))
}

/// What a database holds, found from a copy so that nothing in the tree changes.
pub fn items_of(path: &Path) -> io::Result<Vec<Option<u64>>> {
    let copy = tempfile::tempdir()?;
    for suffix in ["", "-wal", "-journal"] {
        match fs::read(format!("{}{suffix}", path.display())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            bytes => fs::write(copy.path().join(format!("db{suffix}")), bytes?)?,
        }
    }
    Ok(connect(&copy.path().join("db")).and_then(|connection| rows(&connection)).unwrap_or(vec![None]))
}
