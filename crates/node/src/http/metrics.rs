//! A site's report as Prometheus metrics. A value that is not known is left out.

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use strum::VariantArray;

use crate::{AlarmKind, PeerReport, SiteReport};

pub(super) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A name, a help text, and how to read it.
type Metric<Report> = (&'static str, &'static str, fn(&Report) -> Option<u64>);

#[rustfmt::skip]
const OF_SITE: &[Metric<SiteReport>] = &[
    ("usable", "1 while a majority confirms that this node is current. At 0, the rest are old", |it| Some(it.usable.into())),
    ("committed_csn", "The last commit that this site has applied", |it| Some(it.committed_csn)),
    ("commits_taken_back", "Commits ever taken back, after the primary was restored or replaced", |it| Some(it.commits_taken_back)),
    ("tentative_entries", "Changes here that have no commit yet", |it| Some(it.tentative_entries)),
    ("incoming_bytes", "The size of the files that this site waits for", |it| Some(it.incoming_bytes)),
    ("incoming_files", "How many files this site waits for", |it| Some(it.incoming_files)),
    ("outgoing_bytes", "The size of the files that the primary does not hold yet", |it| Some(it.outgoing_bytes)),
    ("held_changes", "How many changes of other sites wait for bytes before they are shown", |it| Some(it.held_changes)),
    ("catch_up_seconds", "How long catching up is expected to take", |it| it.catch_up_seconds),
    ("oldest_unsent_timestamp_seconds", "When the oldest change here that is not safe at the primary was made", |it| seconds(&it.oldest_unsent)),
    ("open_conflicts", "Conflicts that nobody has settled", |it| Some(it.open_conflicts)),
    ("nodes", "This site's nodes", |it| Some(it.nodes.len() as u64)),
    ("nodes_down", "Those that do not answer", |it| Some(it.nodes.iter().filter(|node| node.role == "down").count() as u64)),
    ("disk_size_bytes", "The size of this node's disk, less its reserve", |it| it.disk_bytes),
    ("disk_free_bytes", "What saves may still use of it", |it| it.disk_free_bytes),
    ("damaged_blobs", "Pieces of content on this node that are damaged, and not yet repaired", |it| Some(it.damaged_blobs)),
    ("last_backup_timestamp_seconds", "The moment shown by the last whole backup that was made on this node", |it| seconds(&it.last_backup)),
    ("last_scrub_timestamp_seconds", "When this node last finished reading all that it stores", |it| seconds(&it.last_scrub)),
    ("last_scrub_bytes", "What that scrub read", |it| it.last_scrub_bytes),
    ("last_scrub_damaged_blobs", "What it found damaged or lost, repaired since or not", |it| it.last_scrub_damaged),
    ("link_sent_bytes", "What this site has sent to all others in this calendar month", |it| it.link_sent_bytes),
    ("link_received_bytes", "What it has received from them", |it| it.link_received_bytes),
    ("link_budget_bytes", "Its link's budget for the month", |it| it.link_budget_bytes),
    ("link_budget_used_bytes", "What counts toward that so far", |it| it.link_budget_used_bytes),
    ("quotas_nearly_full", "Users and folders that have nine tenths of their quota, or more", |it| Some(it.quotas_nearly_full.len() as u64)),
];

#[rustfmt::skip]
const OF_PEER: &[Metric<PeerReport>] = &[
    ("peer_connected", "1 while there is a working link to that site", |it| Some(it.connected.into())),
    ("peer_on_demand", "1 while it answers, and neither end needs a link", |it| Some(it.on_demand.into())),
    ("peer_out_of_touch", "1 while what it saves is not heard of here", |it| Some(it.out_of_touch.into())),
    ("peer_forked", "1 while its commit log contradicts this site's", |it| Some(it.forked.into())),
    ("peer_last_contact_timestamp_seconds", "When it last answered", |it| seconds(&it.last_contact)),
    ("peer_entries_to_send", "Log entries that it has yet to get", |it| it.entries_to_send),
    ("peer_entries_to_receive", "Log entries that it has announced, and that are not here", |it| Some(it.entries_to_receive)),
    ("peer_to_send_bytes", "What it waits for from this site", |it| it.bytes_to_send),
    ("peer_to_receive_bytes", "What is known to have been saved there, and has yet to arrive", |it| Some(it.bytes_to_receive)),
];

pub(super) fn encode(report: &SiteReport) -> String {
    let mut registry = Registry::with_prefix("hawser");
    for (name, help, read) in OF_SITE {
        if let Some(value) = read(report) {
            registry.register(*name, *help, ConstGauge::new(signed(value)));
        }
    }
    let mut labelled = |name: &str, help: &str, label: &'static str, samples: Vec<(String, u64)>| {
        let family = Family::<[(&str, String); 1], Gauge>::default();
        for (which, value) in samples {
            family.get_or_create(&[(label, which)]).set(signed(value));
        }
        registry.register(name, help, family);
    };
    let raised = |kind: &AlarmKind| {
        (kind.to_string(), report.alarms.iter().filter(|it| it.kind == *kind).count() as u64)
    };
    labelled(
        "alarms",
        "Alarms of that kind in `hawser status`",
        "kind",
        AlarmKind::VARIANTS.iter().map(raised).collect(),
    );
    let waited_for = report.reclaiming_waits_for.iter().map(|site| (site.clone(), 1)).collect();
    labelled(
        "reclaiming_waits",
        "1 while history that is old enough to go is kept for that site",
        "site",
        waited_for,
    );
    for (name, help, read) in OF_PEER.iter().filter(|_| !report.links_unknown) {
        labelled(
            name,
            help,
            "site",
            report.peers.iter().filter_map(|it| Some((it.site.clone(), read(it)?))).collect(),
        );
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

fn seconds(time: &Option<String>) -> Option<u64> {
    time.as_ref()?.parse::<jiff::Timestamp>().ok()?.as_second().try_into().ok()
}

fn signed(value: u64) -> i64 {
    value.try_into().unwrap_or(i64::MAX)
}
