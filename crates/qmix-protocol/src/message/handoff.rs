//! Messages that certify, hand off and retire batches.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{BlsSignature, HandoffKey};

use crate::certificate::{
    AcceptanceCertificate, AcceptanceStatement, BatchCertificate, BatchStatement,
};
use crate::ids::BatchNumber;
use crate::ledger::Ledger;

/// Unless stated otherwise, a certificate in a message belongs to the sender's group.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    BatchSignature {
        statement: BatchStatement,
        signature: BlsSignature,
    },
    BatchCertificate(BatchCertificate),
    AcceptanceSignature {
        statement: AcceptanceStatement,
        signature: BlsSignature,
    },
    AcceptanceCertificate(AcceptanceCertificate),
    /// The receiver's own group's certificate, for which the sender has dropped its data. A cheating
    /// member may have assembled it and shown it only upstream.
    ReturnedAcceptance(AcceptanceCertificate),
    /// Asks for the certificates of past batches.
    CertificateRequest(Vec<BatchNumber>),
    CheckpointRequest,
    Checkpoint(Box<Checkpoint>),
    /// Decrypts the output of `batch`. A holder of the last layer sends it to the next group once it
    /// has the batch certificate.
    Key {
        batch: BatchNumber,
        key: HandoffKey,
    },
    /// An exit member's signature on [`BatchStatement::into_publication`].
    PublicationSignature {
        statement: BatchStatement,
        signature: BlsSignature,
    },
}

/// Proves that the group needs the packets of no batch up to this one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub certificate: BatchCertificate,
    /// The next group's acceptance of the batch; `None` at the exit.
    pub acceptance: Option<AcceptanceCertificate>,
    /// The ledger after the batch.
    pub ledger: Ledger,
}
