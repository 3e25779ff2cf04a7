//! Other sites' work that needs more replay than one command may do.
//!
//! Such a command is set aside, and *rehearsed*: each time that other sites' work is submitted, it is
//! executed again, its folds go one slice further, and all else that it changed is thrown away. So the
//! site shows exactly what it did before, and local calls come between the slices. The slice that ends
//! the folds keeps everything, which is the switch. Then the rehearsal's rows are cleared, in slices too.
//!
//! Meanwhile all other sites' work waits, and is answered [`Reply::Again`]. That is what lets the folds
//! resume: no base changes, and a queue grows only by local entries, which sort last.

use hawser_model::Time;
use hawser_tree::storage::{Changes, Remembered, Rows, Table, Txn, load};
use hawser_tree::{Tree, View};
use serde::{Deserialize, Serialize};

use crate::command::{Command, Executed, FleetError, Refusal, Reply};
use crate::ingest::ingest;
use crate::replay::{Effort, Unfinished};
use crate::transfer;
use crate::writer::Writer;

const STAGE_KEY: &[u8] = b"rehearsal";

/// The row of `Table::Folds` that has the command.
const COMMAND_KEY: &[u8] = b"command";

/// What a slice leaves behind. Nothing that is shown depends on these, and a needless mark costs only time.
const SIDE_TABLES: [Table; 3] = [Table::Folds, Table::Rehearsed, Table::Crossed];

#[derive(Serialize, Deserialize)]
enum Stage {
    Folding,
    /// Clearing `Table::Folds`, from this key on.
    Forgetting(Vec<u8>),
    /// Clearing `Table::Rehearsed`, from this key on.
    Merging(Vec<u8>),
}

/// Executes a command that may need a long replay, or a slice of the one that is in its way.
pub(crate) fn execute(rows: &dyn Rows, now: Time, command: &Command, effort: u64) -> Executed {
    let remembered = Remembered::new(rows);
    let mut tree = Tree::open(&remembered, now);
    let next = match load(rows, Table::Meta, STAGE_KEY) {
        None if transfer::is_adopting(rows) => {
            let mut writer = Writer::open(&tree);
            transfer::go_on(&mut tree, &mut writer, effort);
            let log_grew = writer.finish(&mut tree);
            return Executed::new(tree, Reply::Again, log_grew);
        }
        None => match attempt(rows, &mut tree, command, effort, false) {
            Ok(Ok(log_grew)) => return Executed::new(tree, Reply::Done, log_grew),
            Ok(Err(Unfinished)) => return set_aside(rows, command),
            Err(refusal) => return Executed::unchanged(Err(refusal)),
        },
        Some(Stage::Folding) => return rehearse(rows, now, effort),
        Some(Stage::Forgetting(from)) => {
            let keys: Vec<_> = rows.scan(Table::Folds, &[], &from).take(effort as usize).collect();
            keys.iter().for_each(|(key, _)| tree.txn().delete(Table::Folds, key));
            let rest = keys.get(effort as usize - 1).map(|(key, _)| key.clone());
            Some(rest.map_or(Stage::Merging(Vec::new()), Stage::Forgetting))
        }
        Some(Stage::Merging(from)) => tree.clear_rehearsed(&from, effort as usize).map(Stage::Merging),
    };
    match next {
        Some(stage) => tree.txn().put(Table::Meta, STAGE_KEY, &stage),
        None => tree.txn().delete(Table::Meta, STAGE_KEY),
    }
    Executed::new(tree, Reply::Again, false)
}

/// Whether other sites' work has to wait, for a rehearsal or for an adoption.
pub(crate) fn is_in_the_way(rows: &dyn Rows) -> bool {
    rows.get(Table::Meta, STAGE_KEY).is_some() || transfer::is_adopting(rows)
}

/// Gives up a command that has been set aside. Whoever submitted it has not been told that it is done.
pub(crate) fn abandon(txn: &mut Txn) {
    if let Some(Stage::Folding) = load(txn, Table::Meta, STAGE_KEY) {
        txn.put(Table::Meta, STAGE_KEY, &Stage::Forgetting(Vec::new()));
    }
}

fn set_aside(rows: &dyn Rows, command: &Command) -> Executed {
    let mut txn = Txn::new(rows);
    txn.put(Table::Folds, COMMAND_KEY, command);
    txn.put(Table::Meta, STAGE_KEY, &Stage::Folding);
    again(txn.into_changes())
}

fn rehearse(rows: &dyn Rows, now: Time, effort: u64) -> Executed {
    let command = load(rows, Table::Folds, COMMAND_KEY).expect("it was set aside");
    let remembered = Remembered::new(rows);
    let mut tree = Tree::open(&remembered, now);
    match attempt(rows, &mut tree, &command, effort, true) {
        Ok(Ok(log_grew)) => {
            tree.txn().put(Table::Meta, STAGE_KEY, &Stage::Forgetting(Vec::new()));
            Executed::new(tree, Reply::Again, log_grew)
        }
        Ok(Err(Unfinished)) => again(tree.give_up().only(&SIDE_TABLES)),
        // It was acceptable when it was set aside. If its sender is still there, it will hear why it is not now.
        Err(_) => {
            let mut txn = Txn::new(rows);
            abandon(&mut txn);
            again(txn.into_changes())
        }
    }
}

/// Returns whether the log grew.
fn attempt(
    rows: &dyn Rows,
    tree: &mut Tree,
    command: &Command,
    operations: u64,
    rehearsing: bool,
) -> Result<Result<bool, Unfinished>, Refusal> {
    let mut writer = Writer::open(tree);
    let horizon = rehearsing.then_some(writer.head.lamport);
    let arrived = match command {
        Command::Ingest { batches, .. } => Some(ingest(tree, &mut writer, batches)?),
        Command::OpenEpoch { effort } if writer.is_primary => {
            writer.open_epoch(tree, *effort).map(|()| None)?
        }
        _ => return Err(FleetError::NotPrimary.into()),
    };
    match std::mem::take(&mut writer.agenda).show(tree, Effort { operations, horizon })? {
        Ok(change) => writer.tail.sum.absorb(change),
        Err(unfinished) => return Ok(Err(unfinished)),
    }
    if let Some(arrived) = arrived {
        let here = arrived.already_here(&View::new(rows));
        writer.land(tree, &here);
    }
    Ok(Ok(writer.finish(tree)))
}

fn again(changes: Changes) -> Executed {
    Executed { changes, ..Executed::unchanged(Ok(Reply::Again)) }
}
