//! Messages of the key ceremony, of reseeding and of key recovery.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{BlsSignature, CoinPublicKey, LayerPublicKey, LayerSeed};

use crate::certificate::{EpochKeysCertificate, EpochKeysStatement};
use crate::committee::{Certificate, Statement};
use crate::ids::{Epoch, GroupIndex};
use crate::ledger::dealing::{Dealing, DealingStatement, LayerIndex};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The receiver's part of the sender's dealing.
    Dealing(Box<Dealing>),
    Confirmation {
        statement: DealingStatement,
        signature: BlsSignature,
    },
    CoinVote(Box<KeyVote<CoinPublicKey, CoinKeysStatement>>),
    EpochVote(Epoch, Box<KeyVote<LayerPublicKey, EpochKeysStatement>>),
    /// The only message that is accepted from the downstream group.
    Certificate(Box<KeysCertificate>),
    SecretsRequest,
    Secrets(Box<SharedSecrets>),
}

/// The public keys of a group's coin, one per layer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoinKeysStatement(pub Vec<CoinPublicKey>);

impl Statement for CoinKeysStatement {
    const DOMAIN: &'static str = "qmix/coin-keys";
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum KeysCertificate {
    /// It never leaves its group.
    Coin(Certificate<CoinKeysStatement>),
    Epoch(GroupIndex, EpochKeysCertificate),
}

/// One member's view of a set of public keys `K`, which statement `S` lists.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct KeyVote<K, S> {
    /// Indexed by layer: the keys that the member derived itself.
    #[borsh(deserialize_with = "deserialize_keys")]
    pub keys: Vec<Option<K>>,
    /// Present once f+1 holders agree on each of the other keys.
    pub signature: Option<(S, BlsSignature)>,
}

/// Bounds the length before it decodes, since a `None` takes 1 byte here and a whole key in memory.
fn deserialize_keys<K: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<Option<K>>> {
    let length =
        LayerIndex::try_from(u32::deserialize_reader(reader)?).map_err(io::Error::other)?;
    (0..length).map(|_| Option::deserialize_reader(reader)).collect()
}

/// The sender's secrets of the layers that the receiver holds too.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SharedSecrets {
    pub dealings: Vec<Dealing>,
    /// Seeds, grouped under the certificate of the epoch that they are at.
    pub seeds: Vec<(EpochKeysCertificate, BTreeMap<LayerIndex, LayerSeed>)>,
    pub coin_seeds: BTreeMap<LayerIndex, LayerSeed>,
}
