//! Hawser, which delivers by itself and only has to be waited for.

use anyhow::Result;
use hawser_lab::Lab;

use super::{Driver, PATIENCE, at_each_site};

pub struct Hawser;

impl Driver for Hawser {
    fn deliver(&self, lab: &Lab, from: Option<&str>) -> Result<()> {
        at_each_site(lab, |site| match from {
            Some(from) if from == site => Ok(()),
            Some(from) => Ok(lab.wait(site, &["--site", from], PATIENCE)?),
            None => Ok(lab.wait(site, &[], PATIENCE)?),
        })
    }

    fn follow(&self, _: &Lab, _: &str) -> Result<()> {
        Ok(())
    }

    fn reconnect(&self, lab: &Lab) -> Result<()> {
        at_each_site(lab, |site| Ok(lab.stop(site)?))?;
        at_each_site(lab, |site| Ok(lab.start(site)?))
    }
}
