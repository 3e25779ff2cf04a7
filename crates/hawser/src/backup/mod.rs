//! `hawser backup`.

mod place;

use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use hawser_backup::{Key, Summary, Vault, Watcher};
use hawser_node::{BackupNews, BackupSource, Rebuild};

use crate::args::{Own, Port, Running, address};
use crate::ask::{find, names_of};
use crate::escape::{plain, progress, say, stdout};
use crate::print::{self, count, size};
use crate::run::{dialable, keep_files_private, suggest_serving};
use place::Place;

const PROGRESS_EVERY: Duration = Duration::from_millis(200);
const REPAIR: &str = "at the site, `hawser backup create --repair` adds a sound backup";

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Add a backup of a running site, as it is at this moment
    ///
    /// Only what has changed is stored, and it is read back. If it is interrupted, run it again.
    /// A backup holds every file, the history, and the site's keys.
    Create {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        node: Running,
        // Gains a sound backup in a place with damage. Off because it reads all that is there. Turn it on after
        // `verify` has failed. See journal/backups.md.
        /// Read all that is shared with earlier backups, and store again what is damaged
        #[arg(long)]
        repair: bool,
        /// Go ahead, although no disk is mounted above the directory where one is expected
        #[arg(long)]
        no_disk: bool,
    },
    /// Remove old backups, and free the room that only they use. It reads all that stays, and needs no node
    Prune {
        #[command(flatten)]
        place: Place,
        /// How many of the newest stay
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
        keep: u32,
        /// Go ahead. Without this it only says what would go
        #[arg(long)]
        yes: bool,
    },
    /// List the backups
    List {
        #[command(flatten)]
        place: Place,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Read a backup through, and name all damage. It needs no node
    Verify(Which),
    /// Write a backup's files into a plain directory. It needs no node
    Restore {
        #[command(flatten)]
        which: Which,
        /// Only this file or directory, from the root of the tree
        path: Option<PathBuf>,
        /// A new or empty directory
        #[arg(long, value_name = "DIR")]
        to: PathBuf,
    },
    /// Make the first node of a site that has lost all of its own
    Rebuild {
        #[command(flatten)]
        which: Which,
        #[command(flatten)]
        node: Own,
        /// Its port, if not that of the node which was backed up
        #[arg(long, value_name = "HOST:PORT", value_parser = address)]
        listen: Option<String>,
        /// Where other nodes reach that port, if not at the --listen address
        #[arg(long, value_name = "HOST:PORT", value_parser = address, requires = "listen")]
        advertise: Option<String>,
        /// Go ahead: the site's nodes are lost
        #[arg(long)]
        yes: bool,
    },
    /// Make a key for --key. Without it, nothing can be read from the backups that it has encrypted
    NewKey {
        /// A new file
        file: PathBuf,
    },
}

#[derive(clap::Args)]
pub(crate) struct Which {
    #[command(flatten)]
    place: Place,
    /// Which backup, from `hawser backup list`, if not the newest
    #[arg(long)]
    number: Option<u64>,
}

pub(crate) fn run(command: Command) -> Result<()> {
    let screen = &mut Screen { bytes: 0, shown_at: Instant::now(), complaints: 0 };
    match command {
        Command::Create { place, node, repair, no_disk } => create(&place, node, repair, no_disk, screen),
        Command::Prune { place, keep, yes } => prune(&place.open()?, keep, yes, screen),
        Command::List { place, json } => list(&place.open()?, json),
        Command::Verify(Which { place, number }) => {
            let vault = place.open()?;
            let backup = vault.backup(number)?;
            screen.show(|screen| backup.verify(screen))?;
            let summary = backup.summary();
            ensure!(screen.complaints == 0, "backup {} is damaged\nhint: {REPAIR}", summary.number);
            ensure!(
                summary.lacking == 0,
                "it lacks {} that the site could not read",
                count(summary.lacking, "file")
            );
            Ok(writeln!(stdout(), "Sound: {}.", describe(&summary))?)
        }
        Command::Restore { which: Which { place, number }, path, to } => {
            let (vault, path) = (place.open()?, path.unwrap_or_default());
            let (backup, only) = (vault.backup(number)?, names_of(&path, &path)?);
            let made = screen.show(|screen| backup.extract(&only, &to, screen))?;
            say!("Restored {} from {}.", count(made, "item"), describe(&backup.summary()));
            ensure!(screen.complaints == 0, "not all is there as it was; see above");
            Ok(())
        }
        Command::Rebuild { which: Which { place, number }, node, listen, advertise, yes } => {
            let vault = place.open()?;
            let backup = vault.backup(number)?;
            let (plan, summary) = (Rebuild::plan(&backup)?, backup.summary());
            say!("This is {}.", describe(&summary));
            say!(
                "Once a node from it reaches the fleet, all nodes that {} has had until now are shut out.",
                summary.site
            );
            ensure!(yes, "nothing has been done\nhint: if those nodes are lost, run this again with --yes");
            keep_files_private(&node.data)?;
            let addresses = listen.map(|listen| dialable(Port { listen, advertise }));
            screen.show(|screen| plan.carry_out(&backup, &node.data, addresses, screen))?;
            suggest_serving(&node.data);
            ensure!(
                screen.complaints == 0,
                "the node can be served, but must get the files above from another site"
            );
            Ok(())
        }
        Command::NewKey { file } => {
            Key::generate(&file)?;
            say!("Keep a copy of {} away from this machine.", file.display());
            Ok(())
        }
    }
}

fn create(place: &Place, node: Running, repair: bool, no_disk: bool, screen: &mut Screen) -> Result<()> {
    let (mut source, key, target) = (BackupSource::open(&find(node)?)?, place.read_key()?, place.target()?);
    let address = target.address();
    if !source.take_turn(address.clone(), false)? {
        say!("Waiting for another backup into {} to end.", plain(&address));
        source.take_turn(address.clone(), true)?;
    }
    let used = source.mount_points()?;
    let (mount_point, given_up) = (target.mount_point()?, target.absent_disks(&used)?);
    if !no_disk {
        target.require_disk(&used)?;
    }
    // The disk is remembered first, since it may go away before this backup has ended.
    source.note(BackupNews::Begun { mount_point: mount_point.clone(), given_up })?;
    let vault = target.open(mount_point.as_deref(), key)?;
    let (made, stored) =
        screen.show(|screen| vault.back_up(&mut source, repair, screen)).map_err(|error| match error {
            hawser_backup::Error::Damaged(..) => anyhow!("{error}\nhint: {REPAIR}"),
            other => other.into(),
        })?;
    writeln!(stdout(), "Made {}. It has added {}.", describe(&made), size(stored))?;
    if made.number == 1 {
        say!("It is the first in {}.", plain(&address));
    }
    if made.number == 1 && place.key.is_none() {
        say!("It is not encrypted, and holds every file and the site's keys. Guard it like the server.");
    }
    if made.lacking > 0 {
        bail!("it lacks {}\nhint: run `hawser verify`, and then this again", count(made.lacking, "file"));
    }
    Ok(source.note(BackupNews::Whole(made.made))?)
}

fn prune(vault: &Vault, keep: u32, yes: bool, screen: &mut Screen) -> Result<()> {
    let plan = screen.show(|screen| vault.plan_pruning(keep as usize, screen)).map_err(|error| match error {
        hawser_backup::Error::Damaged(..) => anyhow!(
            "{error}\nhint: nothing has been removed. `hawser backup verify --number N` says which backups are sound, and {REPAIR}"
        ),
        other => other.into(),
    })?;
    let which = match plan.numbers[..] {
        [] => "no backup".to_owned(),
        [only] => format!("backup {only}"),
        [first, .., last] => format!("backups {first} to {last}"),
    };
    if !yes {
        say!("This would remove {which}, and delete {}.", size(plan.bytes()));
        bail!("nothing has been done\nhint: run this again with --yes");
    }
    plan.carry_out()?;
    let bytes = size(plan.bytes());
    if plan.has_freed_room() {
        return Ok(writeln!(stdout(), "Removed {which}, which has freed {bytes}.")?);
    }
    writeln!(stdout(), "Removed {which}. The bucket keeps old versions, so it still holds their {bytes}.")?;
    say!("A lifecycle rule that expires noncurrent versions frees that room.");
    Ok(())
}

fn list(vault: &Vault, json: bool) -> Result<()> {
    let (mut listed, mut failure) = (Vec::new(), Ok(()));
    for number in vault.numbers()? {
        match vault.summary(number) {
            Ok(Summary { number, made, site, items, bytes, lacking }) if json => listed.push(serde_json::json!({
                "number": number, "time": made.to_string(), "site": site, "items": items, "bytes": bytes, "lacking": lacking
            })),
            Ok(summary) => writeln!(stdout(), "{}", describe(&summary))?,
            Err(error) => failure = failure.and(Err(error)),
        }
    }
    if json {
        writeln!(stdout(), "{}", serde_json::to_string_pretty(&listed)?)?;
    }
    Ok(failure?)
}

fn describe(Summary { number, made, site, items, bytes, lacking }: &Summary) -> String {
    let without =
        if *lacking == 0 { String::new() } else { format!(", but without {}", count(*lacking, "file")) };
    format!(
        "backup {number} of {site}, as of {}, with {} and {}{without}",
        print::time(&made.to_string()),
        count(*items, "item"),
        size(*bytes)
    )
}

struct Screen {
    bytes: u64,
    shown_at: Instant,
    complaints: u64,
}

impl Screen {
    fn show<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let outcome = work(self);
        progress("");
        outcome
    }
}

impl Watcher for Screen {
    fn advance(&mut self, bytes: u64) {
        self.bytes = self.bytes.saturating_add(bytes);
        if self.shown_at.elapsed() > PROGRESS_EVERY {
            self.shown_at = Instant::now();
            progress(&format!("{} so far", size(self.bytes)));
        }
    }

    fn complain(&mut self, what: &str, why: &str) {
        self.complaints += 1;
        self.remark(what, why);
    }

    fn remark(&mut self, what: &str, remark: &str) {
        progress("");
        say!("{}: {}", plain(what), plain(remark));
    }
}
