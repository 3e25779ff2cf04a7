//! A guess at whether a version that has been saved over or deleted was somebody's work. It only ever decides on an alarm.

use hawser_model::{Name, Seen};
use hawser_tree::{Stamp, View, is_fleeting};

/// What builds and programs make for themselves.
const SCRATCH_DIRECTORIES: &str = ".cache .git .svn .venv __pycache__ cmakefiles node_modules";
const BUILD_DIRECTORIES: &str = "build dist obj out target";
const SCRATCH_EXTENSIONS: &str = "a class d gch lo o pch pdb pyc rlib rmeta so tmp";

/// What people make. These count wherever they lie, and however new they are.
const DOCUMENT_EXTENSIONS: &str = "3dm catpart catproduct dgn doc docx dwg dxf iam ifc iges igs ipt jpeg jpg msg odp ods odt \
                                   pdf ppt pptx prt rfa rvt sldasm slddrw sldprt step stp xls xlsm xlsx";

/// Any other file of one's own is work once it has lain this long.
const SETTLED_AFTER_S: i64 = 86_400;

/// A version that somebody would miss.
pub(crate) struct Work {
    pub saved: Stamp,
    pub dir: Vec<Name>,
    /// Its bytes are to be found under its name again.
    pub is_back: bool,
}

/// `None` unless `ended` was work.
pub(crate) fn work(view: &View, ended: Seen, by: Stamp) -> Option<Work> {
    let object = view.object(ended.object)?;
    let old = view.find(&object, ended).filter(|it| it.version.body.bytes_apart().is_some())?;
    let (branch, saved) = (&object.branches[old.branch], old.version.by);
    let names = || branch.former_places.iter().map(|it| &it.place.name).chain([&branch.place.name]);
    let has_extension =
        |list| names().flat_map(|it| it.as_bytes().split(|b| *b == b'.').skip(1)).any(|it| is_in(list, it));

    let dir = view.logged_path(old.parent);
    let is_under = |list| dir.iter().any(|name| is_in(list, name.as_bytes()));
    let is_settled = saved.uid != by.uid
        || by.seconds.saturating_sub(saved.seconds.min(old.version.mtime.parts().0)) > SETTLED_AFTER_S;
    let is_work = !is_fleeting(branch)
        && !is_under(SCRATCH_DIRECTORIES)
        && (has_extension(DOCUMENT_EXTENSIONS)
            || is_settled && !has_extension(SCRATCH_EXTENSIONS) && !is_under(BUILD_DIRECTORIES));

    let shown_dir =
        dir.iter().try_fold(hawser_tree::Ino::ROOT, |dir, name| Some(view.lookup(dir, name).ok()?.ino));
    let is_back = shown_dir
        .is_some_and(|dir| names().flat_map(|it| view.lookup(dir, it)).any(|it| it.body == old.version.body));
    let is_logged_as_gone = branch.removal().is_some() || branch.head.body != old.version.body;
    // A site shows the old bytes until the new ones have come.
    let is_incoming = branch.removal().is_none()
        && view.shown_after(ended).and_then(|ino| view.stat(ino).ok()).is_some_and(|it| it.seen == ended);
    is_work.then_some(Work { saved, dir, is_back: !is_logged_as_gone || is_back && !is_incoming })
}

fn is_in(list: &str, word: &[u8]) -> bool {
    list.split_whitespace().any(|it| it.as_bytes().eq_ignore_ascii_case(word))
}
