//! Superseded versions need not cross the link, but every site must list them, and give their bytes when asked.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hawser_lab::Lab;

/// To read a version can take several round trips, so of a long history only some are read.
const MOST_READ: usize = 6;

/// Checks the history of `path` at a site against the versions that were `saved`, and says how many it lists.
pub fn check(lab: &Lab, site: &str, path: &Path, saved: &[Vec<u8>]) -> Result<usize> {
    let path = lab.mount(site).join(path);
    let ask = |more: &[&str]| {
        let output = lab.hawser(site, &[&["history", &path.to_string_lossy()], more].concat())?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(output.stdout)
    };
    let checked = || {
        let answer: serde_json::Value = serde_json::from_slice(&ask(&["--json"])?)?;
        let listed = answer["versions"].as_array().context("no versions")?;
        let ids = listed.iter().map(|version| version["id"].as_str().context("no id"));
        judge(&ids.collect::<Result<Vec<_>>>()?, saved, |id| ask(&["--cat", id]))?;
        anyhow::Ok(listed.len())
    };
    checked().with_context(|| format!("in the history of {path:?}"))
}

/// Saves that came close together may count as one, so fewer may be listed than were saved. The newest comes first.
fn judge(ids: &[&str], saved: &[Vec<u8>], read: impl Fn(&str) -> Result<Vec<u8>>) -> Result<()> {
    let (listed, last) = (ids.len(), saved.len() - 1);
    ensure!((1..=saved.len()).contains(&listed), "{listed} versions are listed, of {}", saved.len());
    let mut found = HashSet::new();
    for n in (0..listed).filter(|n| n % listed.div_ceil(MOST_READ) == 0 || *n == listed - 1) {
        let bytes = read(ids[n])?;
        let number = saved.iter().position(|it| *it == bytes);
        let number = number.with_context(|| format!("nobody saved the bytes of {}", ids[n]))?;
        ensure!(found.insert(number), "{} has the bytes of another version", ids[n]);
    }
    ensure!(found.contains(&0) && found.contains(&last), "the first version or the last is missing");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrong_repeated_and_missing_versions_are_noticed() {
        let saved = ["a", "b", "c"].map(Vec::from);
        let passes = |ids: &[&str]| judge(ids, &saved, |id| Ok(id.into())).is_ok();
        assert!(passes(&["c", "b", "a"]) && passes(&["c", "a"]));
        for wrong in [&["c", "x", "a"][..], &["c", "c", "a"], &["c", "b"], &["b", "a"], &[]] {
            assert!(!passes(wrong), "{wrong:?}");
        }
    }
}
