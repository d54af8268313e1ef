//! `qmix devnet`.

#[derive(Debug, clap::Args)]
pub struct Arguments {}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        anyhow::bail!("qmix devnet is not implemented")
    }
}
