//! Decides whether today's types still read, and write again, the bytes of the snapshot's.
//!
//! Names are not encoded, so anything may be renamed. But a name that turns up in another position means that two
//! members have changed places, which their types alone might not show.

use std::collections::BTreeMap;

use crate::shape::{Member, Shape, words};

/// A type's full name, and what is wrong with it.
pub type Break = (String, String);

/// The types of `old` that have done more than grow.
pub fn breaks(old: &[Shape], new: &[Shape]) -> Vec<Break> {
    let verdict = |was: &Shape| {
        let judge = |is| Comparison { old, new, assumed: Vec::new() }.shapes(was, is);
        let namesakes = Vec::from_iter(new.iter().filter(|is| is.full_name() == was.full_name()));
        if namesakes.is_empty() {
            let mut newcomers = new.iter().filter(|is| old.iter().all(|it| it.full_name() != is.full_name()));
            return newcomers.all(|is| judge(is).is_err()).then(|| "it is gone".to_owned());
        }
        let faults: Option<Vec<_>> = namesakes.into_iter().map(|is| judge(is).err()).collect();
        faults.map(|faults| faults.join(", or "))
    };
    old.iter().filter_map(|was| Some((was.full_name(), verdict(was)?))).collect()
}

/// The types with an added field whose number another has.
pub fn repeated_numbers(shapes: &[Shape]) -> Vec<Break> {
    let mut owners = BTreeMap::new();
    let numbers = shapes.iter().flat_map(|shape| shape.added.iter().map(move |it| (shape, &it.name)));
    let repeated = numbers.filter_map(|(shape, number)| {
        let other = owners.insert(number, shape.full_name())?;
        Some((shape.full_name(), format!("{other} has an added field numbered {number} too")))
    });
    repeated.collect()
}

struct Comparison<'a> {
    old: &'a [Shape],
    new: &'a [Shape],
    /// The renames of types that are being checked. A type may contain itself.
    assumed: Vec<(String, String)>,
}

impl Comparison<'_> {
    fn shapes(&mut self, was: &Shape, is: &Shape) -> Result<(), String> {
        if was.kind != is.kind {
            return Err(format!("it was `{}`, and is `{}`", was.kind, is.kind));
        }
        self.members(&was.members, &is.members, was.kind.starts_with("enum"))?;
        for was in &was.added {
            if !is.added.iter().any(|is| is.name == was.name && self.is_same(&was.holds, &is.holds)) {
                return Err(format!("its added field {} is gone, or is no longer `{}`", was.name, was.holds));
            }
        }
        Ok(())
    }

    fn members(&mut self, old: &[Member], new: &[Member], may_grow: bool) -> Result<(), String> {
        let has = |members: &[Member], name: &str| members.iter().any(|it| it.name == name);
        for (index, was) in old.iter().enumerate() {
            let is = new.get(index).ok_or_else(|| format!("`{}` is gone", was.name))?;
            if was.name != is.name && (has(new, &was.name) || has(old, &is.name)) {
                return Err(format!("`{}` is where `{}` was", is.name, was.name));
            }
            if !self.is_same(&was.holds, &is.holds) {
                return Err(format!("`{}` was `{}`, and is `{}`", was.name, was.holds, is.holds));
            }
        }
        match new.get(old.len()) {
            Some(is) if !may_grow => Err(format!("`{}` needs #[serde(with = \"Added::<NUMBER>\")]", is.name)),
            _ => Ok(()),
        }
    }

    /// Compares two types, or the contents of two variants.
    fn is_same(&mut self, was: &str, is: &str) -> bool {
        if let Some(((old, old_rest), (new, new_rest))) = fields_of_variant(was).zip(fields_of_variant(is)) {
            return old_rest == new_rest && self.members(&old, &new, false).is_ok();
        }
        words(was).count() == words(is).count()
            && words(was).zip(words(is)).all(|(was, is)| was == is || self.is_renamed(was, is))
    }

    fn is_renamed(&mut self, from: &str, to: &str) -> bool {
        let (pair, old, new) = ((from.to_owned(), to.to_owned()), self.old, self.new);
        if self.assumed.contains(&pair) {
            return true;
        }
        self.assumed.push(pair);
        let is_newcomer =
            |is: &&Shape| is.name == to && old.iter().all(|it| it.full_name() != is.full_name());
        let mut formers = old.iter().filter(|was| was.name == from);
        let holds = formers.any(|was| new.iter().filter(is_newcomer).any(|is| self.shapes(was, is).is_ok()));
        self.assumed.pop();
        holds
    }
}

/// Reads `{a: A | b: B} rest`.
fn fields_of_variant(holds: &str) -> Option<(Vec<Member>, &str)> {
    let (fields, rest) = holds.strip_prefix('{')?.split_once('}')?;
    let fields = fields.split(" | ").filter_map(|field| field.split_once(": "));
    Some((fields.map(|(name, holds)| Member { name: name.into(), holds: holds.into() }).collect(), rest))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::source::shapes_in;

    const CODE: &str = r#"
        const WIDTH: usize = 32;
        type Hash = [u8; WIDTH];
        #[derive(Serialize)] struct Row { from: u64, to: u64, hash: Hash, last: Option<Step>, #[serde(with = "Added::<1>")] note: u8, }
        #[derive(serde::Deserialize)] enum Step { Keep, Drop, Move { here: u8, there: u8 }, }
        #[repr(u8)] enum Table { Meta = 0, }
    "#;

    fn passes(from: &str, to: &str) -> bool {
        assert!(CODE.contains(from), "{from}");
        let new = shapes_in(&CODE.replace(from, to));
        breaks(&shapes_in(CODE), &new).is_empty() && repeated_numbers(&new).is_empty()
    }

    #[test]
    fn growth_and_renames_pass() {
        for (from, to) in [
            ("u8 }, }", "u8 }, Copy(u8) }"),
            ("to: u64,", r#"to: u64, #[serde(with = "Added::<2>")] by: u8,"#),
            ("Keep,", r#"Keep { #[serde(with = "hawser_model::Added::<2>")] by: u8 },"#),
            ("to: u64,", "to: u64, #[serde(skip)] cache: u8,"),
            ("Option<Step>", "Option<Box<crate::Step>>"),
            ("Step", "Action"),
            ("Row", "Record"),
            ("Drop", "Discard"),
            ("there", "yonder"),
        ] {
            assert!(passes(from, to), "{from} to {to}");
        }
    }

    #[test]
    fn any_other_change_fails() {
        for (from, to) in [
            ("Keep, Drop,", "Drop, Keep,"),
            ("Keep,", "Keep, Copy,"),
            ("Move { here: u8, there: u8 },", ""),
            ("from: u64, to: u64", "to: u64, from: u64"),
            (" here: u8, there: u8", " there: u8, here: u8"),
            ("there: u8", "there: u8, by: u8"),
            ("note: u8,", "note: u8, by: u8"),
            ("note: u8", "note: i8"),
            ("<1>", "<2>"),
            ("to: u64,", r#"to: u64, #[serde(with = "Added::<1>")] by: u8,"#),
            ("to: u64", "to: i64"),
            ("to: u64", r#"#[serde(with = "fixint")] to: u64"#),
            ("= 32", "= 16"),
            ("[u8; WIDTH]", "Vec<u8>"),
            ("Meta = 0", "Meta = 1"),
            ("#[derive(Serialize)]", ""),
        ] {
            assert!(!passes(from, to), "{from} to {to}");
        }
    }
}
