//! What each site says of itself, for the console's table of the fleet.
//!
//! Invariant: a site is asked only while somebody looks, one question at a time, and not again within [`ASK_EVERY`]. So a
//! vessel's link carries nothing for a console that is closed.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_model::SiteId;
use hawser_wan::Inquiries;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::access::Caller;
use crate::serve::Node;

const ASK_EVERY: Duration = Duration::from_secs(20);
const MAX_ALARMS: usize = 10;
const MAX_SUMMARY_BYTES: usize = 16 << 10;

/// It travels as JSON, so that releases may add to it.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Summary {
    nodes: usize,
    nodes_down: usize,
    /// Of its gateway.
    disk_bytes: Option<u64>,
    disk_free_bytes: Option<u64>,
    remaining_bytes: u64,
    outgoing_bytes: u64,
    catch_up_seconds: Option<u64>,
    /// Each one's kind and message.
    alarms: Vec<(String, String)>,
    /// Set by the site that has asked.
    age_seconds: u64,
}

#[derive(Default)]
struct Inquiry {
    asked: Option<Instant>,
    answer: Option<(Instant, Summary)>,
}

pub(crate) struct Summaries {
    questions: tokio::sync::Mutex<mpsc::Receiver<oneshot::Sender<Vec<u8>>>>,
    sites: Mutex<HashMap<SiteId, Inquiry>>,
}

impl Summaries {
    pub(crate) fn new() -> (Self, Inquiries) {
        let (inquiries, questions) = mpsc::channel(16);
        (Self { questions: questions.into(), sites: Mutex::default() }, inquiries)
    }
}

impl Node {
    /// Never returns.
    pub(crate) async fn answer_inquiries(&self) {
        let (mut questions, mut askers) = (self.summaries.questions.lock().await, Vec::new());
        while questions.recv_many(&mut askers, usize::MAX).await > 0 {
            let summary = serde_json::to_vec(&self.summary().await).expect("it has only numbers and text");
            askers.drain(..).for_each(|asker| drop(asker.send(summary.clone())));
        }
    }

    async fn summary(&self) -> Summary {
        let report = self.report_without_counts(&Caller::ROOT).await;
        Summary {
            nodes: report.nodes.len(),
            nodes_down: report.nodes.iter().filter(|node| node.role == "down").count(),
            disk_bytes: report.disk_bytes,
            disk_free_bytes: report.disk_free_bytes,
            remaining_bytes: report.remaining_bytes,
            outgoing_bytes: report.outgoing_bytes,
            catch_up_seconds: report.catch_up_seconds,
            alarms: report
                .alarms
                .into_iter()
                .take(MAX_ALARMS)
                .map(|it| (it.kind.to_string(), it.message))
                .collect(),
            age_seconds: 0,
        }
    }

    /// The last that each site has said, by its name. Those that are due are asked again, for the next call.
    pub(crate) async fn fleet_summaries(self: &Arc<Self>) -> BTreeMap<String, Summary> {
        let (members, mut all) = (self.site.view().tree().members(), BTreeMap::new());
        for member in members {
            let summary = if member.id == self.net.site() {
                Some(self.summary().await)
            } else {
                self.inquire(member.id)
            };
            all.extend(summary.map(|summary| (member.name.to_string(), summary)));
        }
        all
    }

    fn inquire(self: &Arc<Self>, site: SiteId) -> Option<Summary> {
        let (mut sites, node) = (self.summaries.sites.lock(), self.clone());
        let inquiry = sites.entry(site).or_default();
        if inquiry.asked.is_none_or(|asked| asked.elapsed() >= ASK_EVERY) {
            inquiry.asked = Some(Instant::now());
            tokio::spawn(tokio::time::timeout(ASK_EVERY, async move {
                let said = node.wan.summary_of(site).await.filter(|it| it.len() <= MAX_SUMMARY_BYTES);
                if let Some(summary) = said.and_then(|said| serde_json::from_slice(&said).ok()) {
                    node.summaries.sites.lock().entry(site).or_default().answer =
                        Some((Instant::now(), summary));
                }
            }));
        }
        inquiry.answer.clone().map(|(at, summary)| Summary { age_seconds: at.elapsed().as_secs(), ..summary })
    }
}
