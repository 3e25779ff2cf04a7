//! What decides a type's bytes, and the snapshot of that: a text file for each crate, sorted by name.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// One type. Its module is left out, so that files can move.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shape {
    pub package: String,
    pub name: String,
    /// `struct`, `enum`, `type` or `const`, and any attributes that change the bytes.
    pub kind: String,
    /// Its fields or variants, in order.
    pub members: Vec<Member>,
    /// Its added fields, and those of its variants, by their numbers.
    pub added: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    pub name: String,
    /// A field's type, or a variant's fields.
    pub holds: String,
}

impl Shape {
    pub fn full_name(&self) -> String {
        format!("{}::{}", self.package, self.name)
    }

    fn print(&self) -> String {
        let members = self.members.iter().map(|it| format!("    {} = {}\n", it.name, it.holds));
        let added = self.added.iter().map(|it| format!("    +{} = {}\n", it.name, it.holds));
        format!("{} = {}\n{}\n", self.name, self.kind, String::from_iter(members.chain(added)))
    }

    fn parse(package: &str, text: &str) -> Option<Self> {
        let mut lines = text.lines().map(|line| line.trim().split_once(" = "));
        let (name, kind) = lines.next()??;
        let (mut members, mut added) = (Vec::new(), Vec::new());
        for line in lines {
            let (name, holds) = line?;
            let list = if name.starts_with('+') { &mut added } else { &mut members };
            list.push(Member { name: name.trim_start_matches('+').into(), holds: holds.into() });
        }
        Some(Self { package: package.into(), name: name.into(), kind: kind.into(), members, added })
    }
}

pub fn load(dir: &Path) -> Result<Vec<Shape>> {
    let mut shapes = Vec::new();
    for path in files(dir)? {
        let package = path.file_stem().unwrap_or_default().to_string_lossy();
        for text in fs::read_to_string(&path)?.trim().split("\n\n") {
            shapes.push(Shape::parse(&package, text).with_context(|| format!("{}: {text}", path.display()))?);
        }
    }
    shapes.sort();
    Ok(shapes)
}

pub fn store(dir: &Path, shapes: &[Shape]) -> Result<()> {
    files(dir)?.into_iter().try_for_each(fs::remove_file)?;
    let mut texts = BTreeMap::<_, String>::new();
    shapes.iter().for_each(|shape| texts.entry(&shape.package).or_default().push_str(&shape.print()));
    for (package, text) in texts {
        fs::write(dir.join(package).with_extension("txt"), format!("{}\n", text.trim_end()))?;
    }
    Ok(())
}

fn files(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|it| it == "txt"));
    Ok(paths)
}

/// The identifiers in `text` and what is between them, in order.
pub fn words(text: &str) -> impl Iterator<Item = &str> {
    let is_between = |letter: char| !letter.is_alphanumeric() && letter != '_';
    text.split_inclusive(is_between)
        .flat_map(move |piece| <[&str; 2]>::from(piece.split_at(piece.trim_end_matches(is_between).len())))
}
