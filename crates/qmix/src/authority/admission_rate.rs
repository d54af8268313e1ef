//! Keeps each cascade's `admission_rate` within what its slowest member carries.

use anyhow::{Context, Result, ensure};
use qmix_crypto::LayerLayout;
use qmix_protocol::directory::capacity::MIN_BANDWIDTH_MBIT;
use qmix_protocol::directory::{Cascade, RelayDescriptor};

/// Refuses a relay whose link is too slow for the delivery bound at any rate.
pub fn check_min_bandwidth(relay: &RelayDescriptor) -> Result<()> {
    let Some(bandwidth_mbit) = relay.bandwidth_mbit else { return Ok(()) };
    ensure!(
        bandwidth_mbit.get() >= MIN_BANDWIDTH_MBIT,
        "relay {:?} has a bandwidth of {bandwidth_mbit} Mbit/s; expected at least {MIN_BANDWIDTH_MBIT}",
        relay.name
    );
    Ok(())
}

/// Returns the rate for the slowest member of `cascade`, and text that names that member. One whose
/// descriptor states no bandwidth counts as having the minimum.
pub(super) fn derive_rate(cascade: &Cascade) -> Result<(u32, String)> {
    let slowest = cascade.iter_members().min_by_key(|relay| relay.bandwidth_mbit);
    let RelayDescriptor { name, bandwidth_mbit, .. } =
        slowest.context("the cascade has no members")?;
    let mbit = bandwidth_mbit.map_or(MIN_BANDWIDTH_MBIT, u32::from);
    let layout = LayerLayout::new(cascade.groups[0].len() / 3)?;
    let rate = cascade.parameters.derive_admission_rate(layout, mbit);
    let reason = match bandwidth_mbit {
        Some(_) => format!("its slowest member, {name:?}, has {mbit} Mbit/s"),
        None => format!(
            "the descriptor of {name:?} states no bandwidth, so it counts as {mbit} Mbit/s until its \
             operator runs `qmix relay set-bandwidth`"
        ),
    };
    Ok((rate, reason))
}

/// Sets the rate of `cascade` to `rate`, or else to the derived one. Returns advice for the authority.
pub fn set_admission_rate(cascade: &mut Cascade, rate: Option<u32>) -> Result<Option<String>> {
    let (id, (derived_rate, reason)) = (cascade.id, derive_rate(cascade)?);
    cascade.parameters.rate_override = rate.is_some_and(|rate| rate > derived_rate).into();
    let Some(rate) = rate else {
        ensure!(
            derived_rate > 0,
            "cascade {id} cannot carry the cover that min_batch_size and max_batch_wait_ms require: {reason}"
        );
        cascade.parameters.admission_rate = derived_rate;
        return Ok(Some(format!("Cascade {id} admits {derived_rate} packets/s: {reason}.")));
    };
    cascade.parameters.admission_rate = rate;
    Ok((rate > derived_rate).then(|| {
        format!(
            "Warning: cascade {id} may deliver late above {derived_rate} packets/s, because {reason}."
        )
    }))
}

/// Applies `change` to the members of `cascade`, and derives its rate again if that changes the
/// bandwidth of the slowest one.
pub fn change_members(
    cascade: &mut Cascade,
    change: impl FnOnce(&mut Cascade) -> Result<()>,
) -> Result<Option<String>> {
    let find_min = |cascade: &Cascade| cascade.iter_members().map(|item| item.bandwidth_mbit).min();
    let previous_min = find_min(cascade);
    change(cascade)?;
    if find_min(cascade) == previous_min { Ok(None) } else { set_admission_rate(cascade, None) }
}
