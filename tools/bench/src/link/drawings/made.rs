//! Edits of made-up text, packed by real programs. They gain more than people's edits do.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::Rng;

use super::{ByFormat, Save};
use crate::files::{Files, KB, MB};
use crate::link::edits::{change_three_lines, zip};
use crate::measure::each_at_once;
use crate::workload::Writer;

const MEMBERS: usize = 3;

type Packer = fn(&Files) -> Result<Vec<u8>>;

pub fn saves(most_bytes: usize, rng: &mut impl Rng) -> Result<ByFormat> {
    let (writer, mut formats) = (Writer::new(rng.random()), ByFormat::new());
    let zipped = |members: &Files| Ok(zip(members)?.into_values().flatten().collect());
    let packers: [(_, Packer); 2] = [("zip", zipped), ("gz", gzip)];
    for (format, pack) in packers {
        let saves = formats.entry(format).or_default();
        while saves.iter().map(|it| it.new.len()).sum::<usize>() < most_bytes {
            let member = |n| {
                (format!("{n}.xml").into(), writer.content(rng.random(), rng.random_range(30 * KB..MB), true))
            };
            let old: Files = (0..MEMBERS).map(member).collect();
            let new = old.iter().map(|(name, text)| (name.clone(), change_three_lines(text, rng))).collect();
            let path = format!("project-{}/model-{}.{format}", saves.len() / 10, saves.len()).into();
            saves.push(Save {
                path,
                old: (saves.len() % 5 < 4).then(|| pack(&old)).transpose()?,
                new: pack(&new)?,
            });
        }
    }
    Ok(formats)
}

/// One stream of so much text, with an edit in each megabyte.
pub fn archive(bytes: usize, rng: &mut impl Rng) -> Result<Save> {
    let writer = Writer::new(rng.random());
    let part = |n| (format!("{n:09}").into(), writer.content(rng.random(), MB, true));
    let old: Files = (0..bytes / MB).map(part).collect();
    let new = old.iter().map(|(name, text)| (name.clone(), change_three_lines(text, rng))).collect();
    let mut packed = each_at_once([&new, &old], gzip)?;
    Ok(Save { path: "survey.gz".into(), old: packed.pop(), new: packed.remove(0) })
}

fn gzip(members: &Files) -> Result<Vec<u8>> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, Vec::from_iter(members.values().flatten().copied()))?;
    let output = Command::new("gzip").arg("-cn").arg(file.path()).output().context("running gzip")?;
    ensure!(output.status.success(), "gzip failed");
    Ok(output.stdout)
}
