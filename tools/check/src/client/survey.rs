//! Before and after a run: making the layout, and reading all of it.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::content::{Content, items, recognise};
use super::neighbour::items_of;
use super::session::{STATE_ATTRIBUTE, Session, names_in, state_of};
use super::{Post, bookkeeper, clerk};
use crate::history::{Entry, Error, Op, Outcome, Pattern};
use crate::layout::{
    COMMON, Collection, DISPUTED_DOCUMENTS, Dial, FLEET_FILE, Fleet, LOCKED_DOCUMENTS, QUARANTINE, RECOVERED,
    ROOT, SHARED_DOCUMENTS, TENANTS, archive, disputed_document, home, is_conflict_copy, is_open_log,
    locked_document, notes, open_log, parent_of, shared_document,
};

/// No run makes a tree nearly so deep, so this is where a cycle ends.
const DEEPEST: usize = 200;
const COPY_PATIENCE_SECONDS: &str = "60";

/// Makes the layout. Every site must have it before any client starts.
pub fn prepare(post: &Post, fleet: &Fleet) -> Result<()> {
    let top = post.mount.join(ROOT);
    fs::create_dir(&top).with_context(|| format!("cannot make {}, which must be new", top.display()))?;
    let mut shared: Vec<_> = (0..SHARED_DOCUMENTS).map(shared_document).collect();
    shared.extend(
        (0..DISPUTED_DOCUMENTS).map(disputed_document).chain((0..LOCKED_DOCUMENTS).map(locked_document)),
    );
    let mut owned = fleet.owned_documents();
    owned.extend(fleet.nodes().iter().flat_map(|node| [archive(node), open_log(node)]));
    for directory in shared.iter().chain(&owned).map(|path| parent_of(path)).chain(["tree", "hoard"]) {
        fs::create_dir_all(top.join(directory))?;
    }
    for (directory, mode) in [("fuzz".into(), 0o777), (COMMON.into(), 0o777)]
        .into_iter()
        .chain(TENANTS.map(|user| (home(user), 0o700)))
    {
        fs::create_dir_all(top.join(&directory))?;
        fs::set_permissions(top.join(directory), fs::Permissions::from_mode(mode))?;
    }
    for user in TENANTS.into_iter().filter(|_| nix::unistd::geteuid().is_root()) {
        chown(top.join(home(user)), Some(user), Some(user))?;
    }
    fleet.nodes().iter().try_for_each(|node| fs::write(top.join(open_log(node)), ""))?;
    for site in &fleet.0 {
        for database in [Collection::Rollback, Collection::Wal] {
            let path = database.path(&site.name);
            fs::create_dir_all(top.join(parent_of(&path)))?;
            bookkeeper::make(database, &top.join(path))?;
        }
        fs::create_dir(top.join(Collection::Claims.path(&site.name)))?;
        fs::create_dir_all(top.join(notes(&site.name)))?;
        fs::write(top.join(Collection::Log.path(&site.name)), "")?;
        fs::write(top.join(Collection::Ledger.path(&site.name)), "")?;
    }
    for (node, dial) in fleet.nodes().iter().flat_map(|node| Dial::ALL.map(|dial| (node, dial))) {
        let path = dial.path(node);
        fs::create_dir_all(top.join(parent_of(&path)))?;
        clerk::make(dial, &top.join(path))?;
    }
    fs::write(top.join(FLEET_FILE), serde_json::to_vec(fleet)?)?;

    let mut session = Session::open(post, "prepare", 0)?;
    session.recorder.fleet(fleet);
    session.attach();
    for path in shared {
        let content = Content::fresh(&mut session.rng, 4000);
        ensure!(session.save(&path, None, &content, Pattern::Create), "cannot save {path}");
    }
    Ok(())
}

/// Records the whole tree as one node shows it. The fleet must have settled.
pub fn survey(post: &Post) -> Result<()> {
    let mut session = Session::open(post, "survey", 0)?;
    session.attach();
    session.call(Op::Survey, |top| {
        let mut tree = BTreeMap::new();
        walk(top, "", &mut tree)?;
        // No client writes beside the layout, so whatever is there came from Hawser.
        for name in names_in(&post.mount)?.into_iter().filter(|name| name != ROOT) {
            tree.insert(format!("../{name}"), Entry::default());
        }
        for directory in [RECOVERED, QUARANTINE] {
            if tree.contains_key(directory) {
                walk(top, directory, &mut tree)?;
            }
        }
        await_late_copies(post, top, &mut tree)?;
        Ok(Outcome::Tree(tree))
    });
    session.ask(Op::Status, &["status", "--json"], Outcome::Status);
    session.ask(Op::Conflicts, &["conflicts", "--json"], Outcome::Conflicts);
    Ok(())
}

/// A site may make a conflict copy of an edit as that arrives, and so during the waits that settle the fleet. A wait answers only for
/// what was there when it began. So a copy that is not committed is judged after one that has begun since it was seen. Nothing else is.
fn await_late_copies(post: &Post, top: &Path, tree: &mut BTreeMap<String, Entry>) -> Result<(), Error> {
    let is_tentative = |entry: &Entry| entry.state.as_deref() == Some("tentative");
    let late =
        Vec::from_iter(tree.iter_mut().filter(|(path, it)| is_conflict_copy(path) && is_tentative(it)));
    if !late.is_empty() {
        // It also fails for a missing version of any other file. The copies' states say whether it has done its work.
        _ = post.hawser(&["wait", "--timeout", COPY_PATIENCE_SECONDS]);
    }
    for (path, entry) in late {
        entry.state = Some(state_of(&top.join(path)).map_err(|error| Error::from(error).during(path))?);
    }
    Ok(())
}

fn walk(top: &Path, directory: &str, tree: &mut BTreeMap<String, Entry>) -> Result<(), Error> {
    for name in names_in(&top.join(directory)).map_err(|error| Error::from(error).during(directory))? {
        let path = if directory.is_empty() { name } else { format!("{directory}/{name}") };
        if let Some(entry) = tree.get_mut(&path) {
            entry.repeats += 1;
            continue;
        }
        let (entry, is_directory) = examine(top, &path).map_err(|error| Error::from(error).during(&path))?;
        tree.insert(path.clone(), entry);
        if is_directory && path.matches('/').count() < DEEPEST {
            walk(top, &path, tree)?;
        }
    }
    Ok(())
}

fn examine(top: &Path, path: &str) -> io::Result<(Entry, bool)> {
    let full = top.join(path);
    let meta = fs::symlink_metadata(&full)?;
    let mut facts = vec![format!("{:o} {}:{}", meta.mode(), meta.uid(), meta.gid())];
    let mut entry = Entry::default();
    if meta.is_symlink() {
        facts.push(format!("-> {}", fs::read_link(&full)?.display()));
    } else {
        entry.state = Some(state_of(&full)?);
        let mut names: Vec<_> = xattr::list(&full)?.collect();
        if names.iter().any(|name| name == STATE_ATTRIBUTE) {
            return Err(io::Error::other(format!("{STATE_ATTRIBUTE} is listed, so copies would carry it")));
        }
        names.sort();
        for name in names {
            let value = xattr::get(&full, &name)?.unwrap_or_default();
            facts.push(format!("{}={}", name.display(), value.escape_ascii()));
        }
    }
    if meta.is_file() {
        let bytes = fs::read(&full)?;
        facts.push(format!("{}.{:09} {} bytes", meta.mtime(), meta.mtime_nsec(), meta.len()));
        facts.push(format!("{:.16}", blake3::hash(&bytes).to_hex()));
        entry.seen = Some(recognise(&bytes));
    }
    entry.items = match Collection::at(path) {
        Some(database) if database.is_database() => Some(bookkeeper::items_of(&full)?),
        Some(collection) => Some(items_of(collection, &full)?),
        None if is_open_log(path) => Some(items(&fs::read(&full)?)),
        None => None,
    };
    if let Some(dial) = Dial::at(path) {
        entry.items = Some(clerk::read(dial, &full)?);
    }
    Ok((Entry { replicated: facts.join(" "), ..entry }, meta.is_dir()))
}
