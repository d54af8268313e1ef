//! `qmix source`.

#[derive(Debug, clap::Args)]
pub struct Arguments {}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        anyhow::bail!("qmix source is not implemented")
    }
}
