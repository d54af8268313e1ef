//! Durable key certificates of this group and of the groups after it.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{CoinKeysStatement, KeysCertificate, Message};
use crate::api::EpochKeys;
use crate::certificate::EpochKeysCertificate;
use crate::context::Context;
use crate::driver::{DiskState, RecordError, Table};
use crate::ids::{Epoch, GroupIndex, Peer};

/// The record key of a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Slot {
    Coin,
    Epoch(Epoch, GroupIndex),
}

impl KeysCertificate {
    fn get_slot(&self) -> Slot {
        match self {
            Self::Coin(_) => Slot::Coin,
            Self::Epoch(group, certificate) => Slot::Epoch(certificate.statement.epoch, *group),
        }
    }

    fn verify(&self, context: &Context) -> bool {
        match self {
            Self::Coin(certificate) => {
                context.committee().verify_certificate(certificate).is_some()
            }
            Self::Epoch(group, certificate) => (context.config.committees.get(group.index()))
                .is_some_and(|committee| {
                    *group >= context.own_group()
                        && committee.verify_certificate(certificate).is_some()
                }),
        }
    }
}

#[derive(Debug)]
pub(super) struct CertificateStore {
    certificates: BTreeMap<Slot, KeysCertificate>,
    /// The epochs for which every group's certificate is held, which happens only at the entry.
    pub cascade_keys: BTreeMap<Epoch, Arc<EpochKeys>>,
}

impl CertificateStore {
    pub fn load(context: &Context, disk: &DiskState) -> Result<Self, RecordError> {
        let mut store =
            Self { certificates: disk.decode_table(Table::Keys)?, cascade_keys: BTreeMap::new() };
        for slot in store.certificates.keys().copied().collect::<Vec<_>>() {
            store.assemble_cascade_keys(context, slot);
        }
        Ok(store)
    }

    pub fn get_coin(&self) -> Option<&CoinKeysStatement> {
        match self.certificates.get(&Slot::Coin)? {
            KeysCertificate::Coin(certificate) => Some(&certificate.statement),
            KeysCertificate::Epoch(..) => None,
        }
    }

    pub fn get_epoch(&self, group: GroupIndex, epoch: Epoch) -> Option<&EpochKeysCertificate> {
        match self.certificates.get(&Slot::Epoch(epoch, group))? {
            KeysCertificate::Epoch(_, certificate) => Some(certificate),
            KeysCertificate::Coin(_) => None,
        }
    }

    /// Stores and forwards `certificate` unless it is known or for an epoch before `first_epoch`.
    /// Returns false if it is forged.
    pub fn insert(
        &mut self,
        context: &mut Context,
        certificate: KeysCertificate,
        first_epoch: Epoch,
    ) -> bool {
        let slot = certificate.get_slot();
        if self.certificates.contains_key(&slot)
            || matches!(slot, Slot::Epoch(epoch, _) if epoch < first_epoch)
        {
            return true;
        }
        if !certificate.verify(context) {
            return false;
        }
        context.put_record(Table::Keys, &slot, &certificate);
        let message = Message::Certificate(Box::new(certificate.clone()));
        if let Some(upstream) = context.own_group().previous().filter(|_| slot != Slot::Coin) {
            context.send_to_group(upstream, message.clone());
        }
        context.broadcast(message);
        self.certificates.insert(slot, certificate);
        self.assemble_cascade_keys(context, slot);
        true
    }

    /// Sends `peer` every certificate that it needs.
    pub fn send_all(&self, context: &mut Context, peer: Peer) {
        let own_group = context.own_group();
        for (&slot, certificate) in &self.certificates {
            if peer.group == own_group || (peer.group < own_group && slot != Slot::Coin) {
                context.send(peer, Message::Certificate(Box::new(certificate.clone())));
            }
        }
    }

    pub fn prune_before(&mut self, context: &mut Context, first_epoch: Epoch) {
        self.cascade_keys.retain(|&epoch, _| epoch >= first_epoch);
        self.certificates.retain(|slot, _| {
            let is_obsolete = matches!(*slot, Slot::Epoch(epoch, _) if epoch < first_epoch);
            if is_obsolete {
                context.delete_record(Table::Keys, slot);
            }
            !is_obsolete
        });
    }

    fn assemble_cascade_keys(&mut self, context: &Context, slot: Slot) {
        let Slot::Epoch(epoch, _) = slot else { return };
        let certificates = (context.config.committees.iter())
            .map(|committee| self.get_epoch(committee.group, epoch).cloned())
            .collect();
        if let Some(certificates) = certificates {
            self.cascade_keys.insert(epoch, Arc::new(EpochKeys { certificates }));
        }
    }
}
