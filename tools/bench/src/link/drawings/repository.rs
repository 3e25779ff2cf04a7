//! Edits that people made, from the histories of git repositories.
//!
//! A path gives one save at most, and no version is used twice, so nothing is easier than it was for them.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;

use super::{ByFormat, Save};

const FORMATS: [(&str, &[&str]); 4] = [
    ("SolidWorks", &["sldprt", "sldasm", "slddrw"]),
    ("DWG", &["dwg"]),
    ("Revit", &["rvt", "rfa"]),
    ("Office", &["docx", "xlsx", "pptx"]),
];

const EDITS_PER_NEW_FILE: usize = 4;

/// Anything smaller is a pointer to a file that is kept outside the repository.
const LEAST_BYTES: usize = 1000;

/// How git-crypt marks what nobody can compress.
const ENCRYPTED: &[u8] = b"\0GITCRYPT";

/// What one commit did to one file.
struct Commit<'a> {
    repository: &'a Path,
    path: PathBuf,
    old: Option<String>,
    new: String,
}

pub fn saves(repositories: &[PathBuf], most_bytes: usize, rng: &mut impl Rng) -> Result<ByFormat> {
    let mut commits = BTreeMap::<_, Vec<_>>::new();
    for (number, repository) in repositories.iter().enumerate() {
        let log =
            git(repository, &["log", "--all", "--raw", "-z", "--no-abbrev", "--no-renames", "--format="])?;
        for record in Vec::from_iter(String::from_utf8_lossy(&log).split('\0')).chunks_exact(2) {
            let path = Path::new(&number.to_string()).join(record[1]);
            let extension = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
            let format = FORMATS.iter().find(|(_, extensions)| extensions.contains(&extension.as_str()));
            if let (Some((format, _)), &[_, _, old, new, kind @ ("A" | "M")]) =
                (format, Vec::from_iter(record[0].split(' ')).as_slice())
            {
                let (old, new) = ((kind == "M").then(|| old.to_owned()), new.to_owned());
                commits.entry(*format).or_default().push(Commit { repository, path, old, new });
            }
        }
    }
    Ok(commits.into_iter().map(|(format, commits)| (format, choose(commits, most_bytes, rng))).collect())
}

fn choose(mut commits: Vec<Commit>, most_bytes: usize, rng: &mut impl Rng) -> Vec<Save> {
    commits.shuffle(rng);
    let (edits, additions): (Vec<_>, Vec<_>) = commits.into_iter().partition(|it| it.old.is_some());
    let (mut used, mut room) = (HashSet::new(), most_bytes);
    let mut take = |commit: Commit| {
        let names = [commit.path.to_string_lossy().to_lowercase(), commit.new.clone()]
            .into_iter()
            .chain(commit.old.clone());
        if names.clone().any(|name| used.contains(&name)) || commit.old.as_ref() == Some(&commit.new) {
            return None;
        }
        // A shallow or partial clone lacks some.
        let read = |id: &str| {
            git(commit.repository, &["cat-file", "blob", id])
                .ok()
                .filter(|it| it.len() >= LEAST_BYTES && !it.starts_with(ENCRYPTED))
        };
        let new = read(&commit.new)?;
        let old = commit.old.as_deref().map_or(Some(None), |old| read(old).map(Some))?;
        room = room.checked_sub(new.len())?;
        used.extend(names);
        Some(Save { path: commit.path, old, new })
    };
    let (mut edits, mut additions, mut saves) = (edits.into_iter(), additions.into_iter(), Vec::new());
    while let Some(edit) = edits.find_map(&mut take) {
        saves.push(edit);
        if saves.len() % (EDITS_PER_NEW_FILE + 1) == EDITS_PER_NEW_FILE {
            saves.extend(additions.find_map(&mut take));
        }
    }
    saves
}

fn git(repository: &Path, arguments: &[&str]) -> Result<Vec<u8>> {
    let output =
        Command::new("git").arg("-C").arg(repository).args(arguments).output().context("running git")?;
    ensure!(output.status.success(), "git failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}
