//! Hawser, which delivers by itself and only has to be waited for.

use anyhow::Result;
use hawser_lab::Lab;

use super::{Driver, PATIENCE, at_each_site};
use crate::measure::each_at_once;

pub struct Hawser;

impl Driver for Hawser {
    fn deliver(&self, lab: &Lab, from: Option<&str>) -> Result<()> {
        at_each_site(lab, |site| match from {
            Some(from) if from == site => Ok(()),
            Some(from) => Ok(lab.wait(site, &["--site", from], PATIENCE)?),
            None => Ok(lab.wait(site, &[], PATIENCE)?),
        })
    }

    fn deliver_among(&self, lab: &Lab, sites: &[String]) -> Result<()> {
        if sites == lab.sites() {
            return self.deliver(lab, None);
        }
        let others =
            |site| sites.iter().filter(move |other| *other != site).flat_map(|other| ["--site", other]);
        let waiting = sites.iter().filter(|site| sites.len() > 1 && lab.is_here(site));
        each_at_once(waiting, |site| Ok(lab.wait(site, &Vec::from_iter(others(site)), PATIENCE)?)).map(drop)
    }

    fn follow(&self, _: &Lab, _: &str) -> Result<()> {
        Ok(())
    }

    fn reconnect(&self, lab: &Lab) -> Result<()> {
        at_each_site(lab, |site| Ok(lab.stop(site)?))?;
        lab.meet()?;
        at_each_site(lab, |site| Ok(lab.start(site)?))
    }
}
