//! Finds the stored and sent types in the source, so that private ones count and nobody has to list them.
//!
//! They are all that derive `Serialize` or `Deserialize`, the enums with a `repr`, and the aliases and constants
//! of their own crate or of `model` that those name.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use quote::ToTokens;
use syn::visit::{self, Visit};
use syn::{Attribute, Fields, GenericArgument, Ident, Item, PathArguments, Type};

use crate::shape::{Member, Shape, words};

/// Those of every crate in `crates`, sorted.
pub fn shapes(crates: &Path) -> Result<Vec<Shape>> {
    let mut finder = Finder::default();
    for entry in fs::read_dir(crates)? {
        let entry = entry?;
        finder.package = entry.file_name().to_string_lossy().into_owned();
        finder.read(&entry.path().join("src"))?;
    }
    Ok(finder.finish())
}

#[cfg(test)]
pub fn shapes_in(code: &str) -> Vec<Shape> {
    let mut finder = Finder::default();
    finder.visit_file(&syn::parse_file(code).unwrap());
    finder.finish()
}

#[derive(Default)]
struct Finder {
    package: String,
    found: Vec<Shape>,
    /// Aliases and constants, which count only once something names them.
    spare: Vec<Shape>,
}

impl Finder {
    fn read(&mut self, path: &Path) -> Result<()> {
        if path.file_stem().is_some_and(|name| name == "tests") {
            return Ok(());
        }
        if path.is_dir() {
            return fs::read_dir(path)?.try_for_each(|entry| self.read(&entry?.path()));
        }
        if path.extension().is_some_and(|it| it == "rs") {
            let file = syn::parse_file(&fs::read_to_string(path)?);
            self.visit_file(&file.with_context(|| path.display().to_string())?);
        }
        Ok(())
    }

    fn finish(mut self) -> Vec<Shape> {
        let mut shapes = Vec::new();
        while let Some(shape) = self.found.pop() {
            for word in shape.members.iter().chain(&shape.added).flat_map(|it| words(&it.holds)) {
                let is_meant =
                    |it: &mut Shape| it.name == word && [&shape.package, "model"].contains(&&*it.package);
                self.found.extend(self.spare.extract_if(.., is_meant));
            }
            shapes.push(shape);
        }
        shapes.sort();
        shapes
    }

    fn shape(&self, kind: &str, name: &Ident, attrs: &[Attribute], members: Vec<Member>) -> Shape {
        let kind = format!("{kind}{}", conversions(attrs));
        Shape { package: self.package.clone(), name: name.to_string(), kind, members, added: Vec::new() }
    }
}

impl Visit<'_> for Finder {
    fn visit_item(&mut self, item: &Item) {
        let is_encoded = |attrs| arguments(attrs, "derive").iter().any(|it| it.ends_with("erialize"));
        let only = |holds| vec![Member { name: "0".into(), holds }];
        let mut added = Vec::new();
        match item {
            Item::Mod(it) if arguments(&it.attrs, "cfg") == ["test"] => {}
            Item::Struct(it) if is_encoded(&it.attrs) => {
                let shape = self.shape("struct", &it.ident, &it.attrs, fields(&it.fields, &mut added));
                self.found.push(Shape { added, ..shape });
            }
            Item::Enum(it) if is_encoded(&it.attrs) || !arguments(&it.attrs, "repr").is_empty() => {
                let variants = it.variants.iter().map(|it| variant(it, &mut added)).collect();
                self.found.push(Shape { added, ..self.shape("enum", &it.ident, &it.attrs, variants) });
            }
            Item::Type(it) if it.ident != "Result" => {
                self.spare.push(self.shape("type", &it.ident, &[], only(spell(&it.ty))))
            }
            Item::Const(it) => self.spare.push(self.shape("const", &it.ident, &[], only(text(&it.expr)))),
            _ => visit::visit_item(self, item),
        }
    }
}

fn variant(variant: &syn::Variant, added: &mut Vec<Member>) -> Member {
    let fields = fields(&variant.fields, added).into_iter().map(|it| format!("{}: {}", it.name, it.holds));
    let number = variant.discriminant.as_ref().map(|(_, it)| format!(" as {}", text(it))).unwrap_or_default();
    let holds = format!("{{{}}}{number}{}", Vec::from_iter(fields).join(" | "), conversions(&variant.attrs));
    Member { name: variant.ident.to_string(), holds }
}

/// Returns the fields that take bytes in their place, and puts the added ones in `added`.
fn fields(fields: &Fields, added: &mut Vec<Member>) -> Vec<Member> {
    let mut members = Vec::new();
    for field in fields {
        let serde = arguments(&field.attrs, "serde");
        if let Some(number) = serde.iter().find_map(|it| it.split_once("Added::<")?.1.strip_suffix(">\"")) {
            added.push(Member { name: number.replace('_', ""), holds: spell(&field.ty) });
        } else if !serde.iter().any(|it| it == "skip") {
            let name = field.ident.as_ref().map_or(members.len().to_string(), Ident::to_string);
            members.push(Member { name, holds: spell(&field.ty) + &conversions(&field.attrs) });
        }
    }
    members
}

/// A type, without the paths, lifetimes and pointers that make no difference to its bytes.
fn spell(ty: &Type) -> String {
    match ty {
        Type::Reference(it) => spell(&it.elem),
        Type::Slice(it) => format!("Vec<{}>", spell(&it.elem)),
        Type::Array(it) => format!("[{}; {}]", spell(&it.elem), text(&it.len)),
        Type::Tuple(it) => format!("({})", Vec::from_iter(it.elems.iter().map(spell)).join(", ")),
        Type::Path(it) if let Some(last) = it.path.segments.last() => {
            let PathArguments::AngleBracketed(list) = &last.arguments else { return last.ident.to_string() };
            let inner = list.args.iter().filter_map(|argument| match argument {
                GenericArgument::Lifetime(_) => None,
                GenericArgument::Type(ty) => Some(spell(ty)),
                other => Some(text(other)),
            });
            match (last.ident.to_string().as_str(), Vec::from_iter(inner).join(", ")) {
                ("Box" | "Arc" | "Rc" | "Cow", inner) => inner,
                (name, inner) if inner.is_empty() => name.to_owned(),
                (name, inner) => format!("{name}<{inner}>"),
            }
        }
        other => text(other),
    }
}

/// The serde attributes that can change the bytes. Postcard writes no names.
fn conversions(attrs: &[Attribute]) -> String {
    let is_harmless =
        |it: &String| ["rename", "alias", "default", "bound"].iter().any(|word| it.starts_with(word));
    arguments(attrs, "serde").iter().filter(|it| !is_harmless(it)).map(|it| format!(" #{it}")).collect()
}

/// `["a", "b"]` for `#[name(a, b)]`.
fn arguments(attrs: &[Attribute], name: &str) -> Vec<String> {
    let lists = attrs.iter().filter_map(|it| it.meta.require_list().ok()).filter(|it| it.path.is_ident(name));
    lists
        .flat_map(|list| Vec::from_iter(text(&list.tokens).split_terminator(',').map(String::from)))
        .collect()
}

fn text(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(char::is_whitespace, "")
}
