//! The one thread on which a node's site log runs: Raft, its connections, and the answers to writers' questions.
//!
//! An entry passes some ten tasks on its way through a node, and each does a few microseconds of work. Among many
//! threads each would wake another, which costs more than that. Nothing here may block: disks and commands have
//! threads of their own. The thread ends when the log has closed.

use std::time::Duration;

use hawser_net::{Net, Service};
use hawser_sitelog::{Config, OpenError, SiteLog, StateMachine, Transport};
use tokio::sync::oneshot;

/// In effect for ever. A runtime that has no thread for work that blocks panics if the machine will not give it one.
const HELPERS_LAST: Duration = Duration::from_secs(1 << 30);

/// Like [`SiteLog::open`], on a new thread.
pub(crate) async fn open(
    config: Config,
    machine: impl StateMachine,
    transport: impl Transport,
    net: &Net,
) -> Result<SiteLog, OpenError> {
    let (opened, outcome) = oneshot::channel();
    let run = move || {
        let runtime = match tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_keep_alive(HELPERS_LAST)
            .build()
        {
            Ok(runtime) => runtime,
            Err(error) => return drop(opened.send(Err(error.into()))),
        };
        runtime.block_on(async {
            let log = SiteLog::open(config, machine, transport).await;
            let closed = log.as_ref().ok().map(SiteLog::closed);
            drop(opened.send(log.map(|log| (log, runtime.handle().clone()))));
            if let Some(closed) = closed {
                closed.await;
            }
        });
    };
    std::thread::Builder::new().name("sitelog".into()).spawn(run)?;
    let (log, runtime) = outcome.await.expect("opening the site log does not panic")?;
    for service in [Service::Raft, Service::Lease] {
        net.answer_on(service, runtime.clone());
    }
    Ok(log)
}
