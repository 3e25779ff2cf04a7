//! A long log, whose slices overlap on their way through the site log.

use std::time::Duration;

use futures_util::future::try_join_all;
use hawser_model::{Content, FleetChange};
use hawser_replica::{Batch, BatchError, Command, Exchange, Refusal, are_one_sequence};
use hawser_site::testing::Group;

use crate::{create, soon};

/// What `shore` would send `vessel`, which takes none of it in.
fn backlog(shore: &Group, vessel: &Group) -> Vec<Batch> {
    let (now, groups) = (Duration::ZERO, [shore, vessel]);
    let (views, ids) = (groups.map(|it| it.site(0).view()), groups.map(|it| it.credentials().site()));
    let mut exchanges = groups.map(|group| Exchange::new(group.credentials().signing_key(), now));
    (0..2).for_each(|end| exchanges[end].handle_connected(now, ids[1 - end]));
    let (mut batches, mut is_busy) = (Vec::new(), true);
    while std::mem::take(&mut is_busy) {
        for (from, to) in [(0, 1), (1, 0)] {
            let Some(message) = exchanges[from].poll_message(now, &views[from].log(), ids[to]) else {
                continue;
            };
            let batch = exchanges[to].handle_message(&views[to].log(), ids[from], message).unwrap();
            batches.extend(batch.filter(|_| from == 0));
            is_busy = true;
        }
    }
    batches
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_log_goes_in_whole_and_nothing_passes_a_forged_batch() {
    let shore = Group::start(1).await;
    let (vessel, ashore) = (shore.start_other("skarv", 3).await, shore.site(0));
    let admit = FleetChange::Admit(vessel.credentials().member(Vec::new()));
    ashore.execute(Command::Fleet(admit)).await.unwrap();
    let make = async |number: usize| create(&ashore, &format!("{number}.dwg"), Content::EMPTY).await;
    for hundred in 0..15 {
        try_join_all((100 * hundred..100 * hundred + 100).map(make)).await.unwrap();
    }
    ashore.execute(Command::Seal).await.unwrap();
    let (sound, aboard) = (backlog(&shore, &vessel), vessel.site(0));
    assert!(sound.len() > 15 && are_one_sequence(&sound));

    // People are at work, so the slices are small.
    create(&aboard, "notes", Content::EMPTY).await.unwrap();
    let mut forged = sound.clone();
    let commits = forged[sound.len() / 2].commits.as_mut().unwrap();
    commits.signature.0[0][0] ^= 1;
    let first_forged = commits.first;
    assert_eq!(soon(aboard.ingest(&forged)).await, Err(Refusal::Batch(BatchError::ForgedCommits)));
    assert!(aboard.fresh().await.log().csn() < first_forged);

    soon(aboard.ingest(&sound)).await.unwrap();
    let (there, here) = (ashore.view(), aboard.view());
    assert!(here.log().csn() >= sound.last().unwrap().commits.as_ref().unwrap().first);
    assert_eq!(here.tree().totals().items, there.tree().totals().items + 1);
}
