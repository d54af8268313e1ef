//! `qmix relay set-bandwidth`.

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::Result;

use super::files::RelayFiles;
use crate::authority::check_min_bandwidth;
use crate::outln;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The directory with the relay's relay.toml and descriptor.toml
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The rate at which this machine can send and receive at the same time
    #[arg(value_name = "MBIT_PER_SECOND")]
    bandwidth_mbit: NonZeroU32,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let mut files = RelayFiles::load(&self.dir)?;
        files.descriptor.bandwidth_mbit = Some(self.bandwidth_mbit);
        check_min_bandwidth(&files.descriptor)?;
        files.document["bandwidth_mbit"] = toml_edit::value(i64::from(self.bandwidth_mbit.get()));
        let advice = files.save()?;
        outln!("Relay {:?} now states {} Mbit/s.", files.descriptor.name, self.bandwidth_mbit);
        outln!("{advice}");
        Ok(())
    }
}
