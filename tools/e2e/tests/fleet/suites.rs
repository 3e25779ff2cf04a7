//! File system test suites that others wrote.

use std::path::Path;

use hawser_e2e::{converge, fleet_of, privileged, sh, sh_while_it_works};

/// The start of a script that finds the suites, and their settings in `$settings`.
fn with_tools() -> String {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    sh(here, "../../scripts/install-test-tools");
    format!("PATH='{0}/../../target/tools/bin':$PATH; settings='{0}/suites'", here.display())
}

#[test]
fn fsx_passes_100_000_operations() {
    if !privileged() {
        return;
    }
    let (tools, lab) = (with_tools(), fleet_of(&["bergen", "skarv"]));
    let logs = lab.dir().display();
    sh_while_it_works(
        lab.mount("skarv"),
        &format!(r#"{tools}; exec fsx -f "$settings/fsx.toml" -N 100000 -S 1 -P '{logs}' file"#),
    );
    converge(&lab);
}

#[test]
fn fio_verifies_what_it_wrote_and_so_does_another_site() {
    if !privileged() {
        return;
    }
    let (tools, lab) = (with_tools(), fleet_of(&["bergen", "skarv"]));
    sh(lab.mount("skarv"), &format!(r#"{tools}; fio "$settings/verify.fio""#));
    converge(&lab);
    sh(lab.mount("bergen"), &format!(r#"{tools}; fio --verify_only "$settings/verify.fio""#));
}

#[test]
fn pjdfstest_passes_but_for_the_documented_exceptions() {
    if !privileged() {
        return;
    }
    let (tools, lab) = (with_tools(), fleet_of(&["bergen", "skarv"]));
    let elsewhere = tempfile::tempdir().unwrap();
    let other = elsewhere.path().display();
    let report = sh(
        lab.mount("skarv"),
        &format!(r#"{tools}; pjdfstest -c "$settings/pjdfstest.toml" -s '{other}' -p "$PWD""#),
    );
    assert!(report.contains("0 failed, 14 skipped, 348 passed, 36 expected failures"), "{report}");
    converge(&lab);
}
