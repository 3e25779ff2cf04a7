//! Random faults under load, on a network that loses, repeats and delays.
//!
//! `SITELOG_ROUNDS` makes it longer. `SITELOG_SEED` repeats the faults, though not their timing.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::site::{Site, until};

fn setting(name: &str) -> Option<u64> {
    Some(std::env::var(name).ok()?.parse().expect("a number"))
}

fn load(site: &Site, id: u64) {
    for padding in [Some(100), Some(100), Some(101), None] {
        site.on(id, |client| async move {
            loop {
                match padding {
                    Some(padding) => client.write(padding).await,
                    None => client.read().await,
                };
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        });
    }
}

fn chaos(nodes: u64) {
    let seed = setting("SITELOG_SEED").unwrap_or_else(rand::random);
    println!("SITELOG_SEED={seed}");
    let mut rng = StdRng::seed_from_u64(seed);
    let mut site = Site::retaining(nodes, 2_000);
    site.network.lock().mishaps = 0.02;
    (1..=nodes).for_each(|id| load(&site, id));
    let mut backups = BTreeMap::new();

    for _ in 0..setting("SITELOG_ROUNDS").unwrap_or(8) {
        let order = site.settle();
        let victim = if rng.random() { order[0] } else { rng.random_range(1..=nodes) };
        let bystander = (victim + rng.random_range(0..nodes - 1)) % nodes + 1;
        let (fault, second_fault) = (rng.random_range(0..8), rng.random_range(0..4));
        println!("fault {fault} on node {victim}, and {second_fault} on node {bystander}, of {order:?}");

        let mut frozen = None;
        match fault {
            0 => site.isolate(victim),
            1 => site.network.lock().cuts.extend((1..=nodes).map(|other| (other, victim))),
            2 => frozen = Some(site.pause(victim)),
            3 => (1..=nodes).for_each(|id| site.kill(id)),
            _ => site.kill(victim),
        }
        match fault {
            4 => site.wipe(victim),
            5 => site.damage(victim),
            3 | 6 | 7 => match backups.get(&victim) {
                Some(backup) => site.restore(victim, backup),
                None => drop(backups.insert(victim, site.back_up(victim))),
            },
            _ => {}
        }
        sleep(Duration::from_millis(rng.random_range(0..1500)));
        match second_fault {
            0 => site.isolate(bystander),
            1 => site.kill(bystander),
            _ => {}
        }
        for id in 1..=nodes {
            if !site.running().contains(&id) {
                site.start(id);
                load(&site, id);
                sleep(Duration::from_millis(rng.random_range(0..300)));
            }
        }
        drop(frozen);
        site.heal();
        let before = site.acknowledged();
        until("the site works again", || site.acknowledged() > before + 20);
    }
    site.settle();
    site.check();
    println!("{} commands acknowledged", site.acknowledged());
}

#[test]
fn three_nodes() {
    chaos(3);
}

#[test]
fn five_nodes() {
    chaos(5);
}
