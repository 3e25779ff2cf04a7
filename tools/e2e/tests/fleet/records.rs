//! Programs on every node of two sites write records into one table, each at an offset of its own, while the link comes
//! and goes. Nobody overwrites anything, so every record that was confirmed must end in some visible file.

use std::collections::BTreeSet;
use std::fs;

use hawser_e2e::{Program, Site, Topology, converge, fleet, privileged};

const NODES: [&str; 4] = ["shore-1", "shore-2", "shore-3", "vessel-1"];
const ROUNDS: usize = 12;
const RECORD_BYTES: usize = 16;
/// Has room for all the records.
const TABLE_BYTES: usize = 8192;

/// Each writes `record` at `at`, or at the end, and returns only if that was confirmed.
const WAYS: &str = "
def through(file, at, record, sync=True):
    os.pwrite(file, record, at)
    if sync: os.fsync(file)
def opened(flags, at, record, sync=True):
    file = os.open('table', flags); through(file, at, record, sync); os.close(file)
def blind(at, record): opened(os.O_WRONLY, at, record)
def unsynced(at, record): opened(os.O_WRONLY, at, record, False)
def updating(at, record): opened(os.O_RDWR, at, record)
def appending(at, record): opened(os.O_WRONLY | os.O_APPEND, at, record)
def long_held(at, record): through(held, at, record)
def reading(at, record): open('table', 'rb').read(); blind(at, record)
held = os.open('table', os.O_RDWR)
";

fn every_record_survives(ways: &[&str]) {
    if !privileged() {
        return;
    }
    let lab = fleet(Topology::new([Site::new("shore").nodes(3), Site::new("vessel")]));
    fs::write(lab.mount("shore").join("table"), [b'\n'; TABLE_BYTES]).unwrap();
    converge(&lab);
    let mut programs = NODES.map(|node| Program::start(lab.mount(node)));
    programs.iter_mut().for_each(|program| _ = program.run(WAYS));
    let mut confirmed = BTreeSet::new();
    for round in 0..ROUNDS {
        match round % 3 {
            0 => lab.cut("vessel").unwrap(),
            1 => {
                lab.heal("vessel").unwrap();
                converge(&lab);
            }
            _ => {}
        }
        std::thread::scope(|scope| {
            for (writer, program) in programs.iter_mut().enumerate() {
                let mut script = String::new();
                for turn in 0..3 {
                    let (way, number) = (ways[(round + writer + turn) % ways.len()], confirmed.len());
                    let record = format!("{number:0width$}", width = RECORD_BYTES - 1);
                    script += &format!("{way}({}, b'{record}\\n')\n", number * RECORD_BYTES);
                    confirmed.insert(record);
                }
                scope.spawn(move || program.run(&script));
            }
        });
    }
    drop(programs);
    converge(&lab);
    for entry in fs::read_dir(lab.mount("shore")).unwrap() {
        fs::read_to_string(entry.unwrap().path())
            .unwrap()
            .lines()
            .for_each(|line| _ = confirmed.remove(line));
    }
    assert!(confirmed.is_empty(), "these records are in no file: {confirmed:?}");
}

#[test]
fn records_of_programs_that_never_read_the_table_survive() {
    every_record_survives(&["blind", "unsynced"]);
}

#[test]
fn records_survive_every_mixture_of_ways_to_write_them() {
    every_record_survives(&["blind", "long_held", "appending", "updating", "reading", "unsynced"]);
}
