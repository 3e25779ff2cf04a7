//! The `hawser` program. It exits with 0 for success, 1 for failure and 2 for bad usage.

// Text goes out through `escape`.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod args;
mod ask;
mod backup;
mod bucket;
mod bundle;
mod conflict_pages;
mod conflicts;
mod escape;
mod failover;
mod fleet;
mod help;
mod history;
mod import;
mod in_use;
mod link;
mod log;
mod memory;
mod past;
mod poison;
mod print;
mod privileges;
mod retention;
mod run;
mod samba;
mod status;
mod trust;
mod unit;
mod units;
mod upgrade;
mod usage;
mod verify;
mod yielding;

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::fd::AsFd;
use std::process::ExitCode;

use clap::Parser;

use args::Command;
use escape::say;

/// Most of what a call allocates is freed on another thread, which the C library is slow at.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let command = match args::Args::try_parse_from(units::rejoin(std::env::args_os())) {
        Ok(args) => args.command,
        Err(help) if !help.use_stderr() => help.exit(),
        // It repeats the argument, which the shell may have made from a file's name.
        Err(error) => {
            say!("{}", error.to_string().trim_end());
            return ExitCode::from(2);
        }
    };
    let outcome = match command {
        Command::Init(args) => run::init(args),
        Command::Join(args) => run::join(args),
        Command::Seed(args) => run::seed(args),
        Command::Serve(args) => run::serve(args),
        Command::Retention(args) => retention::retention(args),
        Command::Usage(args) => usage::usage(args),
        Command::Quota(args) => usage::quota(args),
        Command::Link(args) => link::link(args),
        Command::Poison(args) => poison::poison(args),
        Command::Upgrade(args) => upgrade::upgrade(args),
        Command::Reset(args) => run::reset(args),
        Command::Invite(args) => ask::invite(args),
        Command::Status(args) => status::status(args),
        Command::Conflicts(args) => conflicts::list(args),
        Command::Resolve(args) => conflicts::resolve(args),
        Command::Unread(args) => history::unread(args),
        Command::History(args) => history::list(args),
        Command::InUse(args) => in_use::in_use(args),
        Command::Guard(args) => in_use::guard(args),
        Command::Unit(args) => unit::unit(args),
        Command::Log(args) => past::log(args),
        Command::Restore(args) => history::restore(args),
        Command::Import(args) => import::import(args),
        Command::Console(node) => ask::console(node),
        Command::Backup(command) => backup::run(command),
        Command::Bundle(command) => bundle::run(command),
        Command::Fetch(args) => ask::fetch(args),
        Command::Wait(args) => ask::wait(args),
        Command::Verify(args) => verify::verify(args),
        Command::Node(args::Node::List(args)) => ask::list_nodes(args),
        Command::Node(args::Node::Remove(args)) => ask::remove_node(args),
        Command::Node(args::Node::TrustDisks(args)) => trust::trust_disks(args),
        Command::Node(args::Node::Restored(args)) => trust::restored(args),
        Command::Node(args::Node::TakeBucket(args)) => bucket::take(args),
        Command::Primary(command) => fleet::primary(command),
        Command::RaiseLevel(change) => fleet::raise_level(change),
        Command::Site(command) => fleet::site(command),
        Command::Rekey(args) => fleet::rekey(args),
        Command::Recover(args) => ask::recover(args),
        Command::SambaConfig(args) => samba::print_config(args),
        Command::SambaFailover(args) => failover::set_up(args),
        Command::Completions { shell } => help::completions(shell),
        Command::Manual { dir } => help::manual(&dir),
        Command::Gate { mount } => hawser_fs::keep_gate(&mount).map_err(Into::into),
        Command::Binder => hawser_net::run_binder().map_err(Into::into),
        Command::Lab(lab) => {
            return lab.run().map_err(escape::say_quoting_error).unwrap_or(ExitCode::FAILURE);
        }
    };
    outcome.and_then(|()| close_output()).map_or_else(fail, |()| ExitCode::SUCCESS)
}

/// The output may be a file on a network file system, such as the tree's own mount, that refuses its bytes only now.
fn close_output() -> anyhow::Result<()> {
    let Ok(output) = std::io::stdout().as_fd().try_clone_to_owned().map(File::from) else { return Ok(()) };
    if !output.metadata().is_ok_and(|it| it.is_file()) {
        return Ok(());
    }
    let closed = std::io::stdout().flush().and_then(|()| Ok(nix::unistd::close(output)?));
    closed.map_err(|error| anyhow::anyhow!("cannot write the output: {error}"))
}

fn fail(error: anyhow::Error) -> ExitCode {
    // A version or an archive has not reached its reader whole. A shell gives this status for `SIGPIPE`.
    if error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe) {
        return ExitCode::from(141);
    }
    escape::say_error(&error);
    ExitCode::from(if error.is::<args::BadUsage>() { 2 } else { 1 })
}
