//! What programs have open on the site's mounts: writes that are on no disk yet, and locks.
//!
//! Only a file's own node knows of its unsaved writes, so the nodes ask each other.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hawser_fs::{FileSystem, ToSave};
use hawser_model::{NodeId, SiteName, codec};
use hawser_net::{NodeAddr, Service};
use hawser_site::{Holder, NodeStatus, Role, View};
use hawser_tree::Ino;
use hawser_wan::{Goal, UnknownSite, Uptime, Waiting};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, timeout};

use crate::LockReport;
use crate::access::Caller;
use crate::last_saves::Farewells;
use crate::serve::Node;
use crate::status::spell;
use crate::who::Who;

/// A report does without a node that takes longer. What that shows, it shows to nobody else.
pub(crate) const ANSWER_LIMIT: Duration = Duration::from_secs(1);

/// How long opening something up waits for a neighbour that is up, but slow to save. No call may depend on a minority.
const REWRITES_LIMIT: Duration = Duration::from_secs(5);

/// How often the neighbours are told what Samba's users have read, and how much of that is kept for one that is away.
const SIGHTINGS_EVERY: Duration = Duration::from_millis(200);
const MAX_UNSENT_BYTES: usize = 4 << 20;

/// The most locks that a report lists.
const MAX_LOCKS: usize = 100;

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    /// Which files have unsaved writes?
    Unsaved,
    /// This node is stopping, so save now.
    Farewell,
    /// This is about to be opened up, so save what has been written over there. If that fails, the answer is empty.
    SaveRewrites(Ino),
    /// Samba's users have read these versions here, and may come to you next.
    Sightings(Vec<u8>),
    /// They have read these at some time, here or elsewhere. You may have missed that.
    EarlierSightings(Vec<u8>),
    /// No longer asked. Release 0.2 asks it with more, and makes nothing of the answer.
    Readers,
    /// What have your programs claimed this file for? The answer is a list of uses.
    Uses(Ino),
    /// Which files are open for writing?
    Writing,
    /// This file is about to be renamed, so save its writes. If that fails, the answer is empty.
    SaveFile(Ino),
    /// Will you go on running? If not, the answer is empty. A release that does not know the question lists its unsaved files.
    Staying,
    /// Has your disk room for saves? The answer is likewise.
    Room,
    /// How long ago did each other site last answer you? The answer is a list of sites and ages.
    LastContacts,
    /// What is the earliest second that your clock has shown within this span? The answer is a list of one.
    EarliestWithin(Duration),
    /// These machines at other sites have run for so long. Which do you know of? The answer is a list of the same kind.
    Uptimes(Vec<Uptime>),
}

async fn save_for_neighbour(fs: FileSystem, writes: ToSave) -> Bytes {
    // In a task of its own, since a save must run to its end.
    let saved = tokio::spawn(async move { fs.save_for_neighbour(writes).await });
    match timeout(REWRITES_LIMIT, saved).await {
        Ok(Ok(Ok(()))) => codec::encode(&Vec::<Ino>::new()).into(),
        _ => Bytes::new(),
    }
}

/// What a neighbour has yet to be told of Samba's users.
#[derive(Default)]
struct Unsent {
    news: Vec<u8>,
    /// What is left of the whole table. `None` if that is to be sent anew.
    earlier: Option<Vec<Vec<u8>>>,
}

impl Node {
    pub(crate) fn answer_neighbours(self: &Arc<Self>, fs: &FileSystem, farewells: Farewells) {
        let fs = self.fs.get_or_init(|| fs.clone()).clone();
        let node = Arc::downgrade(self);
        let asker = node.clone();
        fs.ask_for_uses_by(Box::new(move |ino| {
            let node = asker.upgrade();
            Box::pin(async move {
                let Some(node) = node else { return HashMap::new() };
                node.ask_neighbours(Question::Uses(ino), ANSWER_LIMIT).await
            })
        }));
        let asker = node.clone();
        fs.ask_neighbours_by(Box::new(move |writes| {
            let node = asker.upgrade();
            Box::pin(async move {
                let Some(node) = node else { return Vec::new() };
                let question = match writes {
                    ToSave::Rewrites(ino) => Question::SaveRewrites(ino),
                    ToSave::File(ino) => Question::SaveFile(ino),
                };
                node.ask_neighbours::<Ino>(question, REWRITES_LIMIT).await.into_keys().collect()
            })
        }));
        self.net.serve(Service::Mount, move |from, question| {
            let (node, fs, farewells) = (node.upgrade(), fs.clone(), farewells.clone());
            async move {
                let unsaved = match (codec::decode(&question), node) {
                    (Ok(Question::Farewell), Some(node)) => {
                        node.hear_farewell(from, &farewells).await;
                        Vec::new()
                    }
                    (Ok(Question::Staying), _) if farewells.is_closed() => return Bytes::new(),
                    (Ok(Question::Room), Some(node)) if !node.has_room() => return Bytes::new(),
                    (Ok(Question::Staying | Question::Room), _) => Vec::new(),
                    (Ok(Question::Uses(ino)), _) => return codec::encode(&fs.uses_of(ino).await).into(),
                    (Ok(Question::SaveRewrites(ino)), _) => {
                        return save_for_neighbour(fs, ToSave::Rewrites(ino)).await;
                    }
                    (Ok(Question::SaveFile(ino)), _) => {
                        return save_for_neighbour(fs, ToSave::File(ino)).await;
                    }
                    (Ok(Question::Sightings(records)), _) => {
                        fs.add_sightings(&records);
                        Vec::new()
                    }
                    (Ok(Question::EarlierSightings(records)), _) => {
                        fs.fill_in_sightings(&records);
                        Vec::new()
                    }
                    (Ok(Question::LastContacts), Some(node)) => {
                        return codec::encode(&node.ages_of_contacts()).into();
                    }
                    (Ok(Question::EarliestWithin(span)), Some(node)) => {
                        return codec::encode(&vec![node.clock.lock().earliest_within(span)]).into();
                    }
                    (Ok(Question::Uptimes(theirs)), Some(node)) => {
                        return codec::encode(&node.trade_uptimes(theirs)).into();
                    }
                    (Ok(Question::EarliestWithin(_) | Question::Uptimes(_)), None) => return Bytes::new(),
                    (Ok(Question::Writing), _) => fs.open_for_writing(),
                    _ => fs.unsaved().await,
                };
                Bytes::from(codec::encode(&unsaved))
            }
        });
    }

    /// A Windows machine keeps its drawing loaded when its server fails, and then saves it through another.
    ///
    /// A neighbour also gets the whole table when either has started, or it has been down: whoever had news for it may have gone.
    pub(crate) async fn pass_on_sightings(&self) {
        let mut unsent = HashMap::<NodeId, Unsent>::new();
        loop {
            sleep(SIGHTINGS_EVERY).await;
            let Some(fs) = self.fs.get() else { continue };
            let (latest, nodes) = (fs.take_sightings(), self.site.nodes());
            unsent.retain(|id, _| nodes.iter().any(|node| node.member.id == *id));
            for node in nodes.into_iter().filter(|node| node.member.id != self.identity.node) {
                let Unsent { news, earlier } = unsent.entry(node.member.id).or_default();
                match news.len() < MAX_UNSENT_BYTES {
                    true => news.extend(&latest),
                    false => *earlier = None,
                }
                if node.role == Role::Down {
                    *earlier = None;
                    continue;
                }
                let to = NodeAddr { id: node.member.id, address: node.member.address };
                let tell = async |question: Question| {
                    let call = self.net.call(&to, Service::Mount, codec::encode(&question).into());
                    matches!(timeout(ANSWER_LIMIT, call).await, Ok(Ok(_)))
                };
                if !news.is_empty() && !tell(Question::Sightings(news.clone())).await {
                    continue;
                }
                news.clear();
                let earlier = earlier.get_or_insert_with(|| fs.all_sightings());
                if let Some(batch) = earlier.last()
                    && tell(Question::EarlierSightings(batch.clone())).await
                {
                    earlier.pop();
                }
            }
        }
    }

    /// The files with writes that no disk has, on any node of the site. Ask before taking a view of the site.
    pub(crate) async fn unsaved(&self) -> HashSet<Ino> {
        self.unsaved_and_silent().await.0
    }

    /// Likewise, with the addresses of the nodes that may have more, and have not answered.
    pub(crate) async fn unsaved_and_silent(&self) -> (HashSet<Ino>, Vec<String>) {
        let answers = self.ask_neighbours(Question::Unsaved, ANSWER_LIMIT).await;
        let mut silent = self.site.view().living_nodes();
        silent.retain(|node| *node != self.identity.node && !answers.contains_key(node));
        let silent = self.site.nodes().into_iter().filter(|node| silent.contains(&node.member.id));
        let silent = silent.map(|node| node.member.address).collect();
        let mut unsaved: HashSet<Ino> = answers.into_values().flatten().collect();
        if let Some(fs) = self.fs.get() {
            unsaved.extend(fs.unsaved().await);
        }
        (unsaved, silent)
    }

    /// The [unsaved](Self::unsaved) files, and those that are open for writing on any node though all their writes are saved.
    pub(crate) async fn being_written(&self) -> HashSet<Ino> {
        let (unsaved, answers) =
            tokio::join!(self.unsaved(), self.ask_neighbours(Question::Writing, ANSWER_LIMIT));
        let open = answers.into_values().chain(self.fs.get().map(FileSystem::open_for_writing));
        open.flatten().chain(unsaved).collect()
    }

    pub(crate) async fn ask_neighbours<T: DeserializeOwned>(
        &self,
        question: Question,
        limit: Duration,
    ) -> HashMap<NodeId, Vec<T>> {
        let (question, mut answers) = (Bytes::from(codec::encode(&question)), JoinSet::new());
        for node in self.site.nodes().into_iter().filter(|node| node.role != Role::Down) {
            let to = NodeAddr { id: node.member.id, address: node.member.address };
            let (net, question, mut group) = (self.net.clone(), question.clone(), self.site.log().group());
            if to.id != self.identity.node {
                answers.spawn(async move {
                    let is_down = |node: &NodeStatus| node.member.id == to.id && node.role == Role::Down;
                    tokio::select! {
                        answer = timeout(limit, net.call(&to, Service::Mount, question)) => Some((to.id, answer.ok()?.ok()?)),
                        _ = group.wait_for(|group| group.nodes.iter().any(is_down)) => None,
                    }
                });
            }
        }
        let answers = answers.join_all().await.into_iter().flatten();
        answers.filter_map(|(node, answer)| Some((node, codec::decode(&answer).ok()?))).collect()
    }

    /// The programs that hold locks on `files`, or map them.
    pub(crate) fn locks_on(
        &self,
        caller: &Caller,
        rows: &View,
        files: impl IntoIterator<Item = Ino>,
    ) -> Vec<LockReport> {
        let (view, nodes, mut who) = (rows.tree(), self.site.nodes(), Who::default());
        let holders =
            files.into_iter().flat_map(|file| rows.lock_holders(file).into_iter().map(move |it| (file, it)));
        let describe = |(file, Holder { node, uid, pid })| {
            let may_know = view.locate(file).is_some_and(|at| caller.may_list(&view, at.dir));
            let address = nodes.iter().find(|it| it.member.id == node).map(|it| it.member.address.clone());
            LockReport {
                path: view.path(file).filter(|_| may_know).map(|path| spell(&path)),
                node: address.unwrap_or_else(|| node.to_string()),
                uid,
                user: who.user(uid),
                pid,
            }
        };
        holders.take(MAX_LOCKS).map(describe).collect()
    }

    /// The locks that keep a change at another site from this one, or a save at this one from the others.
    pub(crate) fn locks_in_the_way(&self, caller: &Caller, rows: &View) -> Vec<LockReport> {
        let view = rows.tree();
        if view.totals().locked_files == 0 {
            return Vec::new();
        }
        let drafts = view.drafts().into_iter().filter(|draft| draft.masking || !draft.held_saves.is_empty());
        let drafted = drafts.flat_map(|draft| draft.objects).flat_map(|object| view.locks_over(object));
        let files: BTreeSet<Ino> = view
            .frozen()
            .into_iter()
            .filter_map(|it| it.lock)
            .chain(view.locks_awaited())
            .chain(drafted)
            .collect();
        self.locks_on(caller, rows, files)
    }

    /// `hawser wait`, which also says who holds any lock that is in its way.
    pub(crate) async fn wait(
        &self,
        caller: &Caller,
        (sites, goal): (&[SiteName], Goal),
        progress: &watch::Sender<Waiting>,
    ) -> Result<(), UnknownSite> {
        let step = watch::Sender::default();
        let report = async {
            loop {
                let waiting: Waiting = Waiting::clone(&step.borrow());
                let locks = block_in_place(|| self.locks_in_the_way(caller, &self.site.view()));
                let locks: Vec<String> = locks.iter().take(3).map(LockReport::to_string).collect();
                let waiting = match locks.is_empty() {
                    true => waiting,
                    false => Waiting::Because(waiting.into(), locks.join("; ")),
                };
                progress.send_if_modified(|old| std::mem::replace(old, waiting) != *old);
                sleep(ANSWER_LIMIT / 20).await;
            }
        };
        tokio::select! {
            biased;
            done = self.wan.wait(sites, goal, &step) => done,
            never = report => never,
        }
    }
}
