//! Names and attributes are as durable, as fresh and as atomic as saves. One process at a time turns
//! each [`Dial`], so its numbers have one order, and no look may find an earlier one than is due.

use std::collections::{BTreeMap, HashMap};

use super::documents::NODE_LAG;
use super::evidence::Evidence;
use super::{Promise, Verdict};
use crate::history::{Call, Micros, Op, Outcome};
use crate::layout::{Area, Dial};

/// All that was done to one dial.
#[derive(Default)]
struct Story<'a> {
    /// In order. The dial's *position* is how many of them lie behind it.
    turns: Vec<&'a Call>,
    positions: HashMap<u64, usize>,
    looks: Vec<(&'a Call, &'a [Option<u64>])>,
    /// Answers that a path with this number in it was committed.
    commits: Vec<(&'a Call, u64)>,
}

/// From some time on, a site must show this position or a later one.
struct Floor<'a> {
    position: usize,
    site: &'a str,
    promise: Promise,
    witness: &'a Call,
    /// How much later it is due at nodes other than the witness's.
    lag: Micros,
}

pub fn check(evidence: &Evidence, verdict: &mut Verdict) {
    let mut stories: BTreeMap<&str, Story> = BTreeMap::new();
    for call in &evidence.calls {
        let Some((path, number)) = Dial::around(call.op.path()) else { continue };
        let story = stories.entry(path).or_default();
        match (&call.op, &call.outcome) {
            (Op::Turn(..), _) => story.turns.push(call),
            (_, Outcome::Items(numbers)) => story.looks.push((call, numbers)),
            (_, Outcome::State(state)) if state == "committed" => {
                story.commits.extend(number.map(|number| (call, number)));
            }
            _ => {}
        }
    }
    for (path, mut story) in stories.into_iter().filter(|(_, story)| !story.turns.is_empty()) {
        // A clerk that is started again is another client, and carries on where the last one stopped.
        story.turns.sort_by_key(|turn| turn.start);
        story.positions.insert(0, 0);
        for (position, turn) in (1..).zip(&story.turns) {
            if let Op::Turn(_, to) = turn.op {
                story.positions.insert(to, position);
            }
        }
        for survey in evidence.final_trees() {
            let numbers = survey.tree.get(path).and_then(|entry| entry.items.as_deref());
            story.looks.push((survey.call, numbers.unwrap_or_default()));
        }
        verdict.count("dials turned", story.turns.iter().filter(|turn| turn.acknowledged()).count());
        verdict.count("dials read", story.looks.len());
        check_one(evidence, path, &story, verdict);
    }
}

fn check_one(evidence: &Evidence, path: &str, story: &Story, verdict: &mut Verdict) {
    let mut floors = floors(evidence, story, verdict);
    let mut sound = Vec::new();
    for &(look, numbers) in &story.looks {
        // It takes two changes to turn this one, and a site that adopts a state may show the second first.
        if numbers.is_empty()
            && Dial::at(path) == Some(Dial::Stock)
            && Area::of(path) != Area::Own(look.site())
            && evidence.may_be_adopting(look.start, look.end)
            && (evidence.may_be_forked(look.start, look.end) || evidence.has_old_disks(look))
        {
            continue;
        }
        let position = |number: &Option<u64>| {
            let position = *story.positions.get(&(*number)?)?;
            (position == 0 || !evidence.before(look.end, story.turns[position - 1].start)).then_some(position)
        };
        // `None` is less than any position, so one number that nobody chose spoils the look.
        match numbers.iter().map(position).min().flatten() {
            Some(position) if numbers.len() == 1 || Dial::at(path) == Some(Dial::Stock) => {
                sound.push((look, position));
                let (promise, site) = (Promise::FreshReads, look.site());
                floors.push(Floor { position, site, promise, witness: look, lag: NODE_LAG });
            }
            _ => {
                let claim = format!("{path} showed {numbers:?}, which no change accounts for");
                verdict.accuse(Promise::ValidTree, claim, &[look]);
            }
        }
    }

    for (look, position) in sound {
        let mut later = story.turns[position..].iter();
        if let Some(turn) = later.rfind(|turn| turn.acknowledged() && look.op == Op::Survey) {
            verdict.accuse(Promise::NoLostSave, format!("in the end {path} is as before"), &[turn, look]);
            continue;
        }
        let is_due = |floor: &&Floor| {
            let lag = if floor.witness.node == look.node { 0 } else { floor.lag };
            floor.site == look.site() && evidence.before(floor.witness.end + lag, look.start)
        };
        if let Some(floor) = floors.iter().filter(|floor| floor.position > position).find(is_due) {
            let claim = format!("{path} showed an earlier number than was due");
            verdict.accuse(floor.promise, claim, &[look, floor.witness, story.turns[floor.position - 1]]);
        }
    }
}

/// Those that changes, `hawser wait` and `committed` raise.
fn floors<'a>(evidence: &'a Evidence, story: &Story<'a>, verdict: &mut Verdict) -> Vec<Floor<'a>> {
    let acknowledged = || (1..).zip(story.turns.iter().copied()).filter(|(_, turn)| turn.acknowledged());
    let floor = |position, promise, witness: &'a Call| Floor {
        position,
        site: witness.site(),
        promise,
        witness,
        lag: 0,
    };
    let mut floors: Vec<_> = acknowledged().map(|(at, turn)| floor(at, Promise::FreshReads, turn)).collect();
    for &wait in &evidence.waits {
        let last = acknowledged().filter(|(_, turn)| evidence.before(turn.end, wait.start)).last();
        floors.extend(last.map(|(at, _)| floor(at, Promise::WaitMeansHere, wait)));
    }
    for &(answer, number) in &story.commits {
        let Some(&position) = story.positions.get(&number).filter(|&&position| position > 0) else {
            continue;
        };
        let turn = story.turns[position - 1];
        if evidence.kept_from_primary(turn, answer) {
            let claim = "a new name was committed while its site was cut off from the primary";
            verdict.accuse(Promise::NoEarlyCommit, claim, &[answer, turn]);
        } else if let Some(primary) = evidence.primary(answer.start, answer.end) {
            floors.push(Floor {
                site: primary,
                lag: NODE_LAG,
                ..floor(position, Promise::NoEarlyCommit, answer)
            });
        }
    }
    floors
}
