//! Attacks on lanes, mixing and handoff.

use qmix_crypto::{Chunk, Digest};
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::committee::{Certificate, MultiSignature, Signer, Statement};
use qmix_protocol::driver::StateMachine;
use qmix_protocol::repair::{CopyId, CopyResponse};
use qmix_protocol::transfer::{self, Header, ObjectId, Part};
use qmix_protocol::{Action, Input, MemberSet, Peer, Time, entry, handoff};
use rand::Rng;

use super::{Behavior, ByzantineMember};
use crate::byzantine::forgery::{alter_digest, alter_key, find_withheld_key, fork_block};
use crate::simulator::plan::{draw_duration, draw_item};

/// Colluding members derive the same wrong digest.
fn falsify_digest(digest: &mut Digest) {
    *digest = alter_digest(*digest);
}

impl ByzantineMember {
    /// Requests an object from every linked member and attests that it is empty, whether or not this
    /// member may receive or send it.
    pub(super) fn probe_transfers(&mut self, now: Time) {
        if !self.has_behavior(Behavior::ProbeTransfers) || now < self.next_probe_time {
            return;
        }
        self.next_probe_time = now + draw_duration(&mut self.rng, 50..500);
        let (committee, own_index) = (&self.config.signer.committee, self.config.signer.index);
        let step = self.rng.random_range(0..=committee.layout.layer_count()) as u8;
        let step = Part::Step { step, slice: 0 };
        let part = draw_item(
            &mut self.rng,
            &[step, step, step, Part::Handoff, Part::Output, Part::Hashes, Part::Input],
        );
        let object = ObjectId::Batch(self.member.get_status(now).retired_batch.next(), part);
        let peers = (self.config.committees.iter())
            .filter(|item| item.group.0.abs_diff(committee.group.0) <= 1)
            .flat_map(|item| {
                item.members().iter().map(|member| Peer { group: item.group, member })
            });
        for to in peers.filter(|peer| (peer.group, peer.member) != (committee.group, own_index)) {
            let request = transfer::Message::Request { object, received: Vec::new() };
            let header = transfer::Message::Header { object, header: Header([].into()) };
            self.extra_actions
                .extend([request, header].map(|item| Action::Send { to, message: item.into() }));
        }
    }

    pub(super) fn fork_lane(&mut self, to: Peer, message: entry::Message) -> Vec<entry::Message> {
        match message {
            entry::Message::Block(block) => {
                let fork = fork_block(&block, &self.config.signer.committee);
                self.late_forks.insert(to, fork.clone());
                Vec::from_iter(self.rng.random::<bool>().then_some(entry::Message::Block(fork)))
            }
            entry::Message::RequestReceipts { .. } => {
                let fork = self.late_forks.remove(&to).map(entry::Message::Block);
                [message].into_iter().chain(fork).collect()
            }
            _ => vec![message],
        }
    }

    /// Colluding members serve the same false chunk, under the true manifest in every other epoch.
    pub(super) fn rewrite_copy(&self, id: CopyId, response: &mut CopyResponse) {
        let false_chunk = Chunk::new(vec![0; size_of::<Digest>()].into());
        match response {
            _ if !self.has_behavior(Behavior::TamperWithData) => {}
            CopyResponse::Manifest(manifest) if !matches!(id, CopyId::Archive(epoch) if epoch.0 % 2 == 1) =>
            {
                manifest.0 = vec![false_chunk.digest()];
            }
            CopyResponse::Chunk(chunk) => *chunk = false_chunk,
            _ => {}
        }
    }

    /// Sends the next group a handoff's key, or a wrong one, ahead of the certificate and the ciphertext.
    pub(super) fn send_early_key(&mut self, input: &Input) {
        let Some((batch, key)) = find_withheld_key(input) else { return };
        let key = if self.has_behavior(Behavior::TamperWithData) {
            alter_key(key)
        } else if self.has_behavior(Behavior::ForgeCertificates) {
            key.clone()
        } else {
            return;
        };
        let group = self.config.signer.committee.group.next();
        for member in self.config.committees[group.index()].members().iter() {
            let message = handoff::Message::Key { batch, key: key.clone() }.into();
            self.extra_actions.push(Action::Send { to: Peer { group, member }, message });
        }
    }

    /// Presents a publication to the group as the certificate that retires its batch.
    pub(super) fn misuse_publication(&self, certificate: &BatchCertificate) -> Vec<Action> {
        if !self.has_behavior(Behavior::ForgeCertificates)
            || !certificate.statement.is_publication()
        {
            return Vec::new();
        }
        let Signer { committee, index, .. } = &self.config.signer;
        let send_certificate = |member| Action::Send {
            to: Peer { group: committee.group, member },
            message: handoff::Message::BatchCertificate(certificate.clone()).into(),
        };
        committee.members().difference(MemberSet::of(*index)).iter().map(send_certificate).collect()
    }

    pub(super) fn rewrite_handoff(&mut self, message: &mut handoff::Message) {
        if let handoff::Message::Key { key, .. } = message
            && self.has_behavior(Behavior::TamperWithData)
        {
            *key = alter_key(key);
        }
        if !self.has_behavior(Behavior::ForgeCertificates) {
            return;
        }
        match message {
            handoff::Message::BatchSignature { statement, signature }
            | handoff::Message::PublicationSignature { statement, signature } => {
                falsify_digest(&mut statement.output_digest);
                *signature = self.config.signer.sign_bls(statement);
            }
            handoff::Message::AcceptanceSignature { statement, signature } => {
                falsify_digest(&mut statement.digest);
                *signature = self.config.signer.sign_bls(statement);
            }
            handoff::Message::BatchCertificate(certificate) => {
                certificate.statement.position.number.0 += self.rng.random_range(0..2);
                falsify_digest(&mut certificate.statement.output_digest);
                self.sign_alone(certificate);
            }
            handoff::Message::AcceptanceCertificate(certificate) => {
                certificate.statement.position.number.0 += 1;
                self.sign_alone(certificate);
            }
            handoff::Message::Checkpoint(checkpoint) => checkpoint.ledger.next_batch.0 += 1,
            _ => {}
        }
    }

    /// Leaves only this member's signature, under its own name or under those of the quorum.
    fn sign_alone<S: Statement>(&mut self, certificate: &mut Certificate<S>) {
        let signer = &self.config.signer;
        let own_set = MemberSet::of(signer.index);
        certificate.signature = MultiSignature {
            signers: if self.rng.random() { own_set } else { certificate.signature.signers },
            signature: signer.sign_bls(&certificate.statement),
        };
    }
}
