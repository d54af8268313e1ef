//! The `qmix authority` commands that change the draft.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use qmix_client::files::read_toml;
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{Cascade, CascadeState, Parameters};
use rayon::prelude::*;

use super::bridge::BridgeCommand;
use super::keys::KeysCommand;
use super::mailbox::{BucketArguments, MailboxCommand};
use crate::authority::{self, DescriptorFile, Draft, Workspace, find_cascade, read_descriptor};
use crate::commands::status::query_relays;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Draft the first directory from relay descriptors and a list of newsrooms
    Build {
        /// A CSV file with the columns name, public_key and popularity
        #[arg(long, value_name = "FILE")]
        newsrooms: PathBuf,
        #[command(flatten)]
        buckets: BucketArguments,
        /// Put the last COUNT cascades in reserve, so that the network opens them as its load requires
        #[arg(long, value_name = "COUNT", default_value_t = 0)]
        reserve_cascades: usize,
        #[command(flatten)]
        cascades: CascadeArguments,
    },
    /// Add, close or retire mailboxes in the draft, or replace their keys
    #[command(subcommand)]
    Mailbox(MailboxCommand),
    /// Add, activate, reserve, drain or remove a cascade in the draft
    #[command(subcommand)]
    Cascade(CascadeCommand),
    /// Replace a member or change its addresses in the draft
    #[command(subcommand)]
    Member(MemberCommand),
    /// Change the authority keys or the threshold in the draft
    #[command(subcommand)]
    Keys(KeysCommand),
    /// Add or remove the address of a bridge in the draft
    #[command(subcommand)]
    Bridge(BridgeCommand),
}

#[derive(Debug, clap::Args)]
pub struct CascadeArguments {
    /// The number of groups in a cascade
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    groups: u8,
    /// The number of members in a group: 7 tolerates two faults, 4 tolerates one
    #[arg(long, value_name = "COUNT", default_value_t = 7)]
    group_size: u8,
    /// A TOML file with the protocol parameters that differ from their defaults
    #[arg(long, value_name = "FILE")]
    parameters: Option<PathBuf>,
    /// Descriptor files, which fill the groups in this order, entry group first
    #[arg(required = true, value_name = "DESCRIPTOR")]
    descriptors: Vec<PathBuf>,
}

#[derive(Debug, clap::Subcommand)]
pub enum CascadeCommand {
    /// Add standby cascades
    Add {
        /// Give them packets of at most this size, each of which holds a whole long tip
        #[arg(long, value_name = "BYTES", value_parser = Parameters::parse_large_packet_bytes)]
        large_packets: Option<u32>,
        #[command(flatten)]
        cascades: CascadeArguments,
    },
    /// Let sources choose a cascade at any load
    Activate { id: u32 },
    /// Let the network open and close cascades as its load requires
    Reserve {
        #[arg(required = true, value_name = "ID")]
        ids: Vec<u32>,
    },
    /// Keep a drained cascade ready for a later activation
    Standby {
        id: u32,
        /// Accept a cascade that has not drained; its last batches may have very few senders
        #[arg(long)]
        force: bool,
    },
    /// Make a cascade close its epoch, deliver its tips and refuse new ones
    Drain { id: u32 },
    /// Change the number of packets per second that a cascade admits
    SetRate {
        id: u32,
        /// [default: the rate that the bandwidth of its slowest member allows]
        rate: Option<u32>,
    },
    /// Change the time between two packets of an open source page, in every standard cascade
    SetPageInterval {
        milliseconds: u32,
        /// Change the mean time between two large cover packets instead
        #[arg(long)]
        large_packets: bool,
        /// Change it for the pages that connect through Tor or another proxy
        #[arg(long)]
        proxy: bool,
    },
    /// Remove a drained cascade, whose successor then serves its tips; repeat later to end that
    Remove {
        id: u32,
        /// Remove it even if that loses tips
        #[arg(long)]
        force: bool,
    },
}

#[derive(Debug, clap::Subcommand)]
pub enum MemberCommand {
    /// Add a standby copy of a cascade in which another relay has this member's position
    Replace {
        /// The name of the member to replace
        name: String,
        /// The descriptor file of its successor
        descriptor: PathBuf,
        /// The cascade to copy, if the member is in several
        #[arg(long, value_name = "ID")]
        cascade: Option<u32>,
    },
    /// Change the name, addresses and bandwidth of a relay that keeps its identity key
    Update { descriptor: PathBuf },
}

impl Command {
    /// Saves the changed draft and returns advice on the next steps.
    pub async fn run(self, workspace: &mut Workspace) -> Result<Vec<String>> {
        authority::import_from_mirrors(workspace).await?;
        let is_first = matches!(self, Self::Build { .. });
        let mut draft =
            if is_first { workspace.start_first_draft()? } else { workspace.open_draft()? };
        let mut advice = Vec::new();
        match self {
            Self::Build { newsrooms, buckets, reserve_cascades, cascades } => {
                advice.extend(cascades.add_cascades(&mut draft, CascadeState::Active, None)?);
                let cascades = &mut draft.directory.cascades;
                ensure!(
                    reserve_cascades < cascades.len(),
                    "--reserve-cascades {reserve_cascades} leaves none of the {} cascades active",
                    cascades.len()
                );
                for cascade in cascades.iter_mut().rev().take(reserve_cascades) {
                    cascade.state = CascadeState::Reserve;
                }
                advice.extend(
                    MailboxCommand::Import { file: newsrooms, buckets }
                        .apply(workspace, &mut draft.directory)
                        .await?,
                );
            }
            Self::Mailbox(command) => {
                advice.extend(command.apply(workspace, &mut draft.directory).await?)
            }
            Self::Bridge(command) => command.apply(&mut draft.directory)?,
            Self::Keys(command) => command.apply(workspace, &mut draft.directory)?,
            Self::Cascade(command) => advice.extend(command.apply(workspace, &mut draft).await?),
            Self::Member(command) => advice.extend(command.apply(&mut draft)?),
        }
        if draft
            .directory
            .iter_standard_cascades()
            .all(|cascade| cascade.state != CascadeState::Active)
        {
            let effect = match draft.directory.has_reserve_cascade() {
                true => "newsrooms cannot reply, and sources of release 0.4 cannot send",
                false => "sources cannot send",
            };
            advice.push(format!("Warning: no cascade is active, so {effect}."));
        }
        workspace.save_draft(draft)?;
        Ok(advice)
    }
}

impl CascadeArguments {
    /// Returns advice on the rates of the new cascades.
    fn add_cascades(
        self,
        draft: &mut Draft,
        state: CascadeState,
        large_packet_bytes: Option<u32>,
    ) -> Result<Vec<String>> {
        let path = self.parameters.as_deref();
        let mut parameters: Parameters = path.map(read_toml).transpose()?.unwrap_or_default();
        let keys: toml::Table = path.map(read_toml).transpose()?.unwrap_or_default();
        let own_bytes = parameters.get_packet_size().is_large().then_some(parameters.packet_bytes);
        if let Some(packet_bytes) = large_packet_bytes.or(own_bytes) {
            let mut table = toml::Table::try_from(parameters.with_large_packets(packet_bytes))?;
            table.extend(keys.clone());
            parameters = Parameters { packet_bytes, ..table.try_into()? };
        }
        let rate = keys.contains_key("admission_rate").then_some(parameters.admission_rate);
        // `set-page-interval` applies to later cascades too.
        let is_large = parameters.get_packet_size().is_large();
        let cascades =
            draft.directory.cascades.iter().filter(|item| item.has_large_packets() == is_large);
        if let Some(model) = cascades.max_by_key(|cascade| cascade.state == CascadeState::Active) {
            if !keys.contains_key("page_interval_ms") {
                parameters.page_interval_ms = model.parameters.page_interval_ms;
            }
            if !keys.contains_key("proxy_page_interval_ms") {
                parameters.proxy_page_interval_ms = model.parameters.proxy_page_interval_ms;
            }
        }
        let results: Vec<_> = self.descriptors.par_iter().map(|path| read_member(path)).collect();
        // A parallel collection into `Result` would report an arbitrary error instead of the first.
        let files: Vec<_> = results.into_iter().collect::<Result<_, _>>()?;
        let relays = Vec::from_iter(files.iter().map(|file| file.relay.clone()));
        let mut advice = Vec::new();
        for groups in
            authority::split_into_cascades(&relays, self.groups.into(), self.group_size.into())?
        {
            let id = draft.add_cascade(groups, parameters.clone(), state);
            let cascade = find_cascade(&mut draft.directory, id)?;
            let members =
                files.iter().filter(|file| cascade.iter_members().any(|item| *item == file.relay));
            if let Some(oldest) = members.min_by_key(|file| file.get_max_layer_order())
                && oldest.get_max_layer_order() < parameters.layer_order
            {
                let order = oldest.get_max_layer_order();
                cascade.parameters.layer_order = order;
                advice.push(format!(
                    "Cascade {id} gets the slower layer_order {order}: {}.",
                    describe_outdated_descriptor(oldest)
                ));
            }
            advice.extend(authority::set_admission_rate(cascade, rate)?);
        }
        Ok(advice)
    }
}

/// Reads the descriptor of a relay that is to be a member.
fn read_member(path: &Path) -> Result<DescriptorFile> {
    let file = read_descriptor(path)?;
    authority::check_min_bandwidth(&file.relay).with_context(|| path.display().to_string())?;
    Ok(file)
}

fn describe_outdated_descriptor(file: &DescriptorFile) -> String {
    format!(
        "the descriptor of {:?} is from an earlier release; once its operator has upgraded, \
         `qmix relay set-bandwidth` writes a new one",
        file.relay.name
    )
}

impl CascadeCommand {
    async fn apply(self, workspace: &Workspace, draft: &mut Draft) -> Result<Vec<String>> {
        let mut set_state =
            |id, state| authority::set_cascade_state(&mut draft.directory, CascadeId(id), state);
        match self {
            Self::Add { large_packets, cascades } => {
                return cascades.add_cascades(draft, CascadeState::Standby, large_packets);
            }
            Self::Activate { id } => set_state(id, CascadeState::Active)?,
            Self::Reserve { ids } => {
                // The first open set lacks the cascade, whereas an existing one closes it in time.
                let has_open_set =
                    workspace.published.as_ref().is_some_and(|item| item.has_reserve_cascade());
                for id in ids {
                    if !has_open_set {
                        check_cascade_is_closed(workspace, CascadeId(id)).await?;
                    }
                    set_state(id, CascadeState::Reserve)?;
                }
            }
            Self::Standby { id, force } => {
                if !force {
                    check_cascade_is_closed(workspace, CascadeId(id)).await?;
                }
                set_state(id, CascadeState::Standby)?
            }
            Self::Drain { id } => set_state(id, CascadeState::Draining)?,
            Self::SetRate { id, rate } => {
                let cascade = find_cascade(&mut draft.directory, CascadeId(id))?;
                return authority::set_admission_rate(cascade, rate).map(Vec::from_iter);
            }
            Self::SetPageInterval { milliseconds, large_packets, proxy } => {
                let cascades = draft.directory.cascades.iter_mut();
                let cascades = Vec::from_iter(
                    cascades.filter(|item| item.has_large_packets() == large_packets),
                );
                ensure!(!cascades.is_empty(), "the directory has no cascade of that packet size");
                for Cascade { parameters, .. } in cascades {
                    match proxy {
                        true => parameters.proxy_page_interval_ms = milliseconds,
                        false => parameters.page_interval_ms = milliseconds,
                    }
                }
            }
            Self::Remove { id, force } => {
                let (id, published) = (CascadeId(id), workspace.published.as_ref());
                if let Some(published) =
                    published.filter(|item| item.get_bucket_group(id).is_some())
                {
                    let (draft, proxy) = (&mut draft.directory, workspace.config.proxy.clone());
                    let version = workspace.find_first_inactive_version(id);
                    return authority::remove_published_cascade(
                        draft, published, id, version, proxy, force,
                    )
                    .await;
                }
                authority::remove_cascade(&mut draft.directory, published, id)?;
            }
        }
        Ok(Vec::new())
    }
}

/// Sources leave a standby cascade as soon as they have the version, so it must have closed before.
async fn check_cascade_is_closed(workspace: &Workspace, id: CascadeId) -> Result<()> {
    (check_published_state(workspace, id).await)
        .with_context(|| format!("a source with an older version could be alone in cascade {id}"))
}

async fn check_published_state(workspace: &Workspace, id: CascadeId) -> Result<()> {
    let Some(published) = &workspace.published else { return Ok(()) };
    let Some(cascade) = published.get_cascade(id) else { return Ok(()) };
    match cascade.state {
        CascadeState::Standby => Ok(()),
        CascadeState::Active | CascadeState::Reserve => {
            bail!("run `qmix authority cascade drain {id}` and publish that first")
        }
        CascadeState::Draining => {
            let answers =
                query_relays(cascade.iter_members(), workspace.config.proxy.clone()).await;
            let version = workspace.find_first_inactive_version(id);
            authority::check_cascade_is_drained(cascade, published.version, version, &answers)
                .map(drop)
        }
    }
}

impl MemberCommand {
    fn apply(self, draft: &mut Draft) -> Result<Vec<String>> {
        match self {
            Self::Replace { name, descriptor, cascade } => {
                let old = cascade.map_or_else(
                    || authority::find_member_cascade(&draft.directory, &name),
                    |id| Ok(CascadeId(id)),
                )?;
                let file = read_member(&descriptor)?;
                let order = find_cascade(&mut draft.directory, old)?.parameters.layer_order;
                if file.get_max_layer_order() < order {
                    let reason = describe_outdated_descriptor(&file);
                    bail!("cascade {old} has layer_order {order}, and {reason}");
                }
                let command = match find_cascade(&mut draft.directory, old)?.state {
                    CascadeState::Reserve => "reserve",
                    _ => "activate",
                };
                let (new, advice) = authority::replace_member(draft, old, &name, file.relay)?;
                let steps = format!(
                    "Sign and publish. When `qmix status` shows cascade {new} as healthy, run \
                     `qmix authority cascade {command} {new}` and `qmix authority cascade drain {old}`."
                );
                Ok(advice.into_iter().chain([steps]).collect())
            }
            Self::Update { descriptor } => {
                authority::update_relay(&mut draft.directory, &read_member(&descriptor)?.relay)
            }
        }
    }
}
