//! Compares every stored or sent type with its snapshot in `tests/schema`. See `docs/formats.md`.
//!
//! It fails on any change but growth. With `--accept`, it then writes the growth into the snapshot.

mod compare;
mod shape;
mod source;

use std::path::Path;
use std::{env, fs};

use anyhow::{Result, bail, ensure};

fn main() -> Result<()> {
    let accept = match Vec::from_iter(env::args().skip(1)).as_slice() {
        [] => false,
        [flag] if flag == "--accept" => true,
        _ => bail!("usage: hawser-formats [--accept]"),
    };
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let dir = root.join("tests/schema");
    let (old, new) = (shape::load(&dir)?, source::shapes(&root.join("crates"))?);

    let list = fs::read_to_string(dir.join("exceptions"))?;
    let (comments, lines): (Vec<_>, Vec<_>) = list.lines().partition(|line| line.starts_with('#'));
    let excepted = Vec::from_iter(lines.iter().filter_map(|line| Some(line.split_once(": ")?.0)));
    let mut breaks = compare::breaks(&old, &new);
    breaks.retain(|(name, _)| !excepted.contains(&name.as_str()));
    breaks.extend(compare::repeated_numbers(&new));
    breaks.iter().for_each(|(name, what)| eprintln!("{name}: {what}"));
    ensure!(breaks.is_empty(), "stored and sent types may only grow: see docs/formats.md");

    if accept {
        shape::store(&dir, &new)?;
        fs::write(dir.join("exceptions"), comments.join("\n") + "\n")?;
    } else if old != new {
        println!("The schema has grown. Before a release, freeze that with `make schema`.");
    }
    Ok(())
}
