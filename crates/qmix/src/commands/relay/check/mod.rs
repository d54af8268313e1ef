//! `qmix relay check`.

mod link;
mod machine;
mod network;
mod processor;
mod sizing;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use qmix_client::config::ClientConfig;
use qmix_client::directory::load_directory;
use qmix_crypto::{LayerLayout, PublicIdentity};
use qmix_protocol::directory::{Cascade, Directory, Parameters, RelayDescriptor};
use qmix_protocol::{GroupIndex, MemberIndex, Peer};
use qmix_relay::identity_file::read_identity_file;

use crate::devnet::RelayFile;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::outln;
use machine::Role;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The relay's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Measure the link through `qmix relay echo` on another machine; stop the relay first
    #[arg(long, value_name = "HOST:PORT")]
    echo: Option<String>,
}

#[derive(Debug, PartialEq)]
enum Finding {
    Passed(String),
    /// A requirement that only the operator can verify.
    Unmeasured(String),
    Warning(String),
    Failed(String),
}

impl Finding {
    fn warn_unless(has_passed: bool, text: String) -> Self {
        if has_passed { Self::Passed(text) } else { Self::Warning(text) }
    }

    fn new(has_passed: bool, measurement: String, advice: &str) -> Self {
        match has_passed {
            true => Self::Passed(measurement),
            false => Self::Failed(format!("{measurement}\n{advice}")),
        }
    }
}

#[derive(Default)]
struct Report {
    failure_count: usize,
}

impl Report {
    fn print_finding(&mut self, subject: &str, result: Result<Finding>) {
        let finding = result.unwrap_or_else(|error| Finding::Failed(format!("{error:#}")));
        self.failure_count += usize::from(matches!(finding, Finding::Failed(_)));
        let (label, text) = match finding {
            Finding::Passed(text) => ("ok", text),
            Finding::Unmeasured(text) => ("note", text),
            Finding::Warning(text) => ("warning", text),
            Finding::Failed(text) => ("FAILED", text),
        };
        outln!("{label:8}{subject}: {}", text.replace('\n', "\n        "));
    }
}

/// The relay's position in one cascade.
struct Membership<'a> {
    cascade: &'a Cascade,
    position: Peer,
    descriptor: &'a RelayDescriptor,
}

impl<'a> Membership<'a> {
    fn find(cascade: &'a Cascade, identity: &PublicIdentity) -> Option<Self> {
        (0..).zip(&cascade.groups).find_map(|(group, relays)| {
            let (member, descriptor) =
                (0..).zip(relays).find(|(_, relay)| relay.identity == *identity)?;
            let position = Peer { group: GroupIndex(group), member: MemberIndex(member) };
            Some(Self { cascade, position, descriptor })
        })
    }

    fn build_role(&self, directory: &Directory) -> Result<Role> {
        let layout = LayerLayout::new(self.cascade.groups[0].len() / 3)?;
        Ok(Role {
            layout,
            group_index: self.position.group.index(),
            group_count: self.cascade.groups.len(),
            parameters: Parameters {
                admission_rate: self.cascade.compute_admitted_rate(layout),
                ..self.cascade.parameters.clone()
            },
            mailbox_count: directory.mailboxes.len(),
            listed_bandwidth_mbit: self.descriptor.bandwidth_mbit,
        })
    }
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let config = RelayFile::load(&self.config).with_exit_status(ExitStatus::BadInput)?.config;
        let identity = read_identity_file(&config.identity_key_file);
        let identity = identity.with_exit_status(ExitStatus::BadInput)?.get_public();
        // A cache that another user wrote into the data directory could lock the relay out.
        let cache_directory = tempfile::tempdir()?;
        let cache = Some(cache_directory.path().join("directory"));
        let mut report = Report::default();
        let directory = load_directory(&ClientConfig { cache, ..config.network.clone() }).await;
        let directory = directory.map(|loaded| loaded.directory).unwrap_or_else(|error| {
            report.print_finding("directory", Err(error.into()));
            Default::default()
        });
        let memberships = directory.cascades.iter();
        let memberships: Vec<_> =
            memberships.filter_map(|cascade| Membership::find(cascade, &identity)).collect();
        if memberships.is_empty() {
            outln!("No cascade lists this relay. As an entry member of a default cascade:");
            let (layout, mut parameters) = (LayerLayout::new(2)?, Parameters::default());
            parameters.admission_rate =
                parameters.derive_admission_rate(layout, config.bandwidth_mbit.get());
            let role = Role {
                layout,
                group_index: 0,
                group_count: 3,
                parameters,
                mailbox_count: 0,
                listed_bandwidth_mbit: Some(config.bandwidth_mbit),
            };
            role.check_machine(&config, &mut report);
        }
        for membership in &memberships {
            outln!("In group {} of cascade {}:", membership.position.group, membership.cascade.id);
            membership.build_role(&directory)?.check_machine(&config, &mut report);
        }
        if let Some(archive) = &config.archive
            && let Err(error) = archive.check_location().await
        {
            report.print_finding("archive", Err(error));
        }
        let link_finding = link::check_link(self.echo.as_deref(), config.bandwidth_mbit).await;
        report.print_finding("link speed", link_finding);
        report.print_finding("UDP buffers", machine::check_udp_buffers());
        let may_be_stopped = self.echo.is_some();
        network::check_network(&directory, &identity, &memberships, may_be_stopped, &mut report)
            .await;
        ensure!(report.failure_count == 0, "{} of the checks failed", report.failure_count);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use qmix_crypto::IdentitySecret;
    use qmix_protocol::CascadeId;
    use qmix_protocol::directory::CascadeState;

    use super::*;

    /// An earlier release derived the listed rate.
    #[test]
    fn check_uses_the_rate_that_the_relays_apply() {
        let (name, peer_address, public_address) = Default::default();
        let identity = IdentitySecret::from_seed([0; 32]).get_public();
        let bandwidth_mbit = 1000.try_into().ok();
        let relay =
            RelayDescriptor { name, identity, peer_address, public_address, bandwidth_mbit };
        for (rate_override, expected_rate) in [(0, 3060), (1, 4541)] {
            let parameters =
                Parameters { admission_rate: 4541, rate_override, ..Parameters::default() };
            let groups = vec![vec![relay.clone(); 7]];
            let cascade =
                Cascade { id: CascadeId(0), state: CascadeState::Active, parameters, groups };
            let membership = Membership::find(&cascade, &relay.identity).unwrap();
            let role = membership.build_role(&Directory::default()).unwrap();
            assert_eq!(role.parameters.admission_rate, expected_rate);
        }
    }
}
