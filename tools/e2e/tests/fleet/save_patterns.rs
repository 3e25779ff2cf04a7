//! The ways real programs save, each against another site's edit, rename and delete of the same file.
//!
//! However a program shuffles its temporary files and backups, the save must act as a new version of
//! the file: it follows a rename, outlives a delete, and clashes under the file's own name.

use std::sync::LazyLock;

use hawser_e2e::privileged;

use crate::offline::{Case, Verdicts, play};

struct Program {
    name: &'static str,
    /// Saves `$text` as `hull.doc`.
    script: &'static str,
    /// Where it leaves the previous version.
    backup: Option<&'static str>,
}

macro_rules! programs {
    ($($name:ident, backup $backup:expr, $script:expr;)*) => {
        const PROGRAMS: &[Program] = &[$(Program { name: stringify!($name), script: $script, backup: $backup }),*];
        $(mod $name {
            programs!(@tests $name: before_an_edit after_an_edit before_a_rename after_a_rename
                before_a_delete after_a_delete at_both_sites);
        })*
    };
    (@tests $program:ident: $($rival:ident)*) => {$(
        #[test]
        fn $rival() {
            super::check(concat!(stringify!($program), "-", stringify!($rival)));
        }
    )*};
}

programs! {
    in_place, backup None, "echo $text > hull.doc";
    temporary_file, backup None, "echo $text > .hull.doc.$$; mv .hull.doc.$$ hull.doc";
    unlink_and_create, backup None, "rm hull.doc; echo $text > hull.doc";
    autocad, backup Some("hull.bak"),
        "echo $text > hull.dwl; echo $text > hull.dwl2
         cp hull.doc sav$$.tmp; echo $text > sav$$.tmp
         rm hull.bak; mv hull.doc hull.bak; mv sav$$.tmp hull.doc
         rm hull.dwl hull.dwl2";
    rhino, backup Some("hull.docbak"),
        "echo $text > hull.doc.rhl; echo $text > RH$$.tmp
         mv hull.doc hull.docbak; mv RH$$.tmp hull.doc
         rm hull.doc.rhl";
    word, backup None,
        "echo $text > '~$hull.doc'; echo $text > '~WRD0000.tmp'
         mv hull.doc '~WRL0001.tmp'; mv '~WRD0000.tmp' hull.doc; rm '~WRL0001.tmp'
         rm '~$hull.doc'";
    excel, backup None, "echo $text > A$$; rm hull.doc; mv A$$ hull.doc";
    newer_excel, backup None, "echo $text > A$$; mv hull.doc B$$.tmp; mv A$$ hull.doc; rm B$$.tmp";
    solidworks, backup None,
        "echo $text > '~$hull.doc'; echo $text 1<> hull.doc; rm '~$hull.doc'";
    revit, backup Some("hull.0001.doc"), "mv hull.doc hull.0001.doc; echo $text > hull.doc";
    vim, backup None,
        "echo $text > .hull.doc.swp; : > 4913; rm 4913
         mv hull.doc hull.doc~; echo $text | dd of=hull.doc conv=fsync status=none; rm hull.doc~
         rm .hull.doc.swp";
    git, backup None, "set -o noclobber; echo $text > hull.doc.lock; mv hull.doc.lock hull.doc";
}

static VERDICTS: LazyLock<Verdicts> =
    LazyLock::new(|| play(&PROGRAMS.iter().flat_map(cases).collect::<Vec<_>>()));

fn check(case: &str) {
    if privileged() {
        VERDICTS.assert_passed(case);
    }
}

/// `before` and `after` say whether the save commits before the other site's change.
fn cases(program: &Program) -> Vec<Case> {
    let case = |rival: &str, at_shore: &str, at_vessel: &str, tree: &[&str], is_conflict| Case {
        name: format!("{}-{rival}", program.name),
        // A backup from an earlier save is in the way, as it usually is.
        before: format!("echo old > hull.doc; echo older > {}", program.backup.unwrap_or("/dev/null")),
        at_shore: at_shore.into(),
        at_vessel: at_vessel.into(),
        tree: tree
            .iter()
            .map(|line| line.to_string())
            .chain(program.backup.map(|b| format!("{b} = old")))
            .collect(),
        is_conflict,
    };
    let saving = |text: &str| format!("text={text}\n{}", program.script);
    let (save, edit, rename, delete) =
        (&saving("saved"), "echo edited > hull.doc", "mv hull.doc keel.doc", "rm hull.doc");
    let save_wins = ["hull.doc = saved", "hull (conflict from vessel).doc = edited"];
    let edit_wins = ["hull.doc = edited", "hull (conflict from vessel).doc = saved"];
    vec![
        case("before_an_edit", save, edit, &save_wins, true),
        case("after_an_edit", edit, save, &edit_wins, true),
        case("before_a_rename", save, rename, &["keel.doc = saved"], false),
        case("after_a_rename", rename, save, &["keel.doc = saved"], false),
        case("before_a_delete", save, delete, &["hull.doc = saved"], true),
        case("after_a_delete", delete, save, &["hull.doc = saved"], true),
        case("at_both_sites", save, &saving("edited"), &save_wins, true),
    ]
}
