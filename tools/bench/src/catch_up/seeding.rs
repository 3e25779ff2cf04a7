//! Starting a fleet whose tree is too large for any link. Shore goes on working while the vessels are seeded.

use std::io::{BufRead, BufReader, read_to_string};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStderr, Stdio};
use std::sync::Mutex;

use anyhow::{Result, ensure};
use hawser_lab::Lab;

use crate::measure::stage;
use crate::workload::{Archive, Workload};
use crate::{Run, size};

pub struct Seeding<'a> {
    lab: &'a Lab,
    nodes: usize,
    seed: PathBuf,
    /// `hawser seed` and what it says, until it has ended.
    making: Mutex<Option<(Child, BufReader<ChildStderr>)>>,
}

impl<'a> Seeding<'a> {
    /// Gives `shore` the stock's archive and the workload's files, and begins a seed of them.
    pub fn begin(
        run: &Run,
        lab: &'a Lab,
        shore: &str,
        stock: &Path,
        workload: &Workload,
        nodes: usize,
    ) -> Result<(Archive, Self)> {
        let (archive, seed) = (size::restock(lab, shore, stock)?, lab.dir().join("seed"));
        stage("importing the projects", || workload.import(&run.hawser, &lab.data_dir(shore)))?;
        let making = stage("shore is stopped for its seed", || {
            lab.stop(shore)?;
            let mut child =
                lab.command(shore, &run.hawser).arg("seed").arg(&seed).stderr(Stdio::piped()).spawn()?;
            let (mut says, mut first) = (BufReader::new(child.stderr.take().expect("piped")), String::new());
            says.read_line(&mut first)?;
            ensure!(first.starts_with("Copied"), "{first}");
            lab.start(shore)?;
            Ok(Mutex::new(Some((child, says))))
        })?;
        let seeding = Self { lab, nodes, seed, making };
        seeding.start_nodes(shore).map(|()| (archive, seeding))
    }

    /// Starts a vessel from the seed. It is cut off before it first runs.
    pub fn start(&self, vessel: &str) -> Result<()> {
        let mut making = self.making.lock().expect("no panic");
        if let Some((mut child, says)) = making.take() {
            let said = stage("checking and signing the seed", || Ok(read_to_string(says)?))?;
            ensure!(child.wait()?.success(), "{said}");
        }
        self.lab.heal(vessel)?;
        stage("joining from it", || Ok(self.lab.join_from_seed(&format!("{vessel}-1"), &self.seed)?))?;
        self.lab.cut(vessel)?;
        self.start_nodes(vessel)
    }

    fn start_nodes(&self, site: &str) -> Result<()> {
        Ok((1..=self.nodes).try_for_each(|n| self.lab.start(&format!("{site}-{n}")))?)
    }
}

impl Drop for Seeding<'_> {
    fn drop(&mut self) {
        let _ = std::fs::remove_dir_all(&self.seed);
    }
}
