//! Faults that tests plant in a command's carrying out, to prove that its comparison catches them.
//!
//! Only a debug build has them, and only on a node that was started with `HAWSER_PLANTED_FAULT`.

use hawser_model::{Body, Content};
use hawser_replica::Command;
use hawser_tree::{Call, Imported};

/// `command`, less the calls of the kind that the variable names: `save`, `rename`, `unlink` or `attrs`.
/// With `create`, new files are made empty.
pub fn with_planted_fault(mut command: Command) -> Command {
    let fault = cfg!(debug_assertions).then(|| std::env::var("HAWSER_PLANTED_FAULT").ok()).flatten();
    let Some(fault) = fault else { return command };
    let spoil = |thing: &mut Imported| {
        if fault == "create" && matches!(thing.body, Body::File(_)) {
            thing.body = Body::File(Content::EMPTY);
        }
    };
    match &mut command {
        Command::CarryOut { plan, .. } => {
            plan.goods.iter_mut().for_each(|(_, thing)| spoil(thing));
            plan.calls.retain(|call| match call {
                Call::Save(_) => fault != "save",
                Call::Rename { .. } => fault != "rename",
                Call::Unlink(..) => fault != "unlink",
                Call::SetAttrs { .. } => fault != "attrs",
                _ => true,
            });
        }
        Command::Import { shipments, .. } => {
            shipments.iter_mut().flat_map(|it| &mut it.goods).for_each(spoil)
        }
        _ => {}
    }
    command
}
