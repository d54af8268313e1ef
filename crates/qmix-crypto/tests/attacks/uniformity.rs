//! A holder of the exit's last layer tries to tell the bodies of tips from those of derived cover.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, Scalar};
use elligator2::{from_representative, is_montgomery_u, to_representative};
use qmix_crypto::packet::*;
use qmix_crypto::seal_cover;
use rand::Rng;
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;

use crate::build_group;
use crate::common::SEAL_CONTEXT;

const SAMPLE_COUNT: usize = 1000;
/// In standard errors of the mean.
const DETECTION_THRESHOLD: f64 = 5.0;

/// How a control departs from the product's encoding.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// The selector is the first of its range.
    FixedSelector,
    /// The representative is replaced by its u-coordinate.
    NoElligator,
    /// The seed has only 64 bits.
    ShortSeed,
    FixedSign,
    FixedTorsion,
    FixedBranch,
    FixedPadding,
    /// After a failed attempt, only the low-order part is drawn again.
    RedrawsOnlyTorsion,
}

/// A measurement of a body, with its mean and standard deviation for uniform bytes.
struct Statistic {
    detected_flaw: Flaw,
    measure: fn(&[u8]) -> f64,
    mean: f64,
    deviation: f64,
}

impl Statistic {
    fn from_probability(detected_flaw: Flaw, mean: f64, measure: fn(&[u8]) -> f64) -> Self {
        Self { detected_flaw, measure, mean, deviation: (mean * (1.0 - mean)).sqrt() }
    }

    /// Asserts that the mean for `bodies` differs from that for uniform bytes exactly if `is_detected`.
    fn check_bodies(&self, label: &str, bodies: &[Vec<u8>], is_detected: bool) {
        let count = bodies.len() as f64;
        let mean = bodies.par_iter().map(|body| (self.measure)(body)).sum::<f64>() / count;
        let score = (mean - self.mean).abs() * count.sqrt() / self.deviation;
        let summary =
            format!("{:?}, {label}: mean {mean:.3}, uniform {}", self.detected_flaw, self.mean);
        println!("{summary}");
        assert_eq!(score > DETECTION_THRESHOLD, is_detected, "{summary}");
    }
}

fn list_statistics() -> [Statistic; 8] {
    [
        Statistic::from_probability(Flaw::FixedSelector, 0.5, |body| f64::from(body[3] & 1)),
        Statistic::from_probability(Flaw::NoElligator, 0.5, |body| {
            is_montgomery_u(read_representative(body)).into()
        }),
        Statistic::from_probability(Flaw::ShortSeed, 0.5, |body| f64::from(body[19] >> 7)),
        Statistic::from_probability(Flaw::FixedSign, 0.5, |body| {
            let point = lift_representative(body) + multiply_seed(&body[4..20]);
            f64::from(point.mul_by_cofactor().compress().0[31] >> 7)
        }),
        Statistic::from_probability(Flaw::FixedTorsion, 0.125, |body| {
            lift_representative(body).is_torsion_free().into()
        }),
        Statistic::from_probability(Flaw::FixedBranch, 0.5, |body| {
            let representative = read_representative(body);
            let first_branch = to_representative(&from_representative(representative), 0).unwrap();
            (first_branch[..31] == representative[..31]).into()
        }),
        Statistic::from_probability(Flaw::FixedPadding, 0.5, |body| f64::from(body[51] >> 6 & 1)),
        // The point itself is representable, and each of the seven others with probability 1/2.
        // The control gives 4.02: the mean of all eight, given that at least one is.
        Statistic {
            detected_flaw: Flaw::RedrawsOnlyTorsion,
            measure: |body| {
                let point = lift_representative(body);
                let encode = |torsion: &EdwardsPoint| {
                    to_representative(&(point + torsion).to_montgomery().0, 0)
                };
                EIGHT_TORSION.iter().filter_map(encode).count() as f64
            },
            mean: 4.5,
            deviation: 7_f64.sqrt() / 2.0,
        },
    ]
}

fn read_representative(body: &[u8]) -> &[u8; 32] {
    body[20..].first_chunk().unwrap()
}

fn lift_representative(body: &[u8]) -> EdwardsPoint {
    MontgomeryPoint(from_representative(read_representative(body)))
        .to_edwards(body[51] >> 7)
        .unwrap()
}

fn multiply_seed(seed: &[u8]) -> EdwardsPoint {
    EdwardsPoint::mul_base(&Scalar::from(u128::from_le_bytes(seed.try_into().unwrap())))
}

/// Encodes `entry`, which must be for bucket 0 of 64, with `flaw`.
fn encode_control(rng: &mut ChaCha20Rng, flaw: Flaw, entry: &[u8]) -> Vec<u8> {
    let draw = |rng: &mut ChaCha20Rng, fixing_flaw| {
        if flaw == fixing_flaw { 0 } else { rng.random::<u32>() }
    };
    let selector = (draw(rng, Flaw::FixedSelector) / 64).to_be_bytes();
    let encapsulation = MontgomeryPoint(*entry[4..].first_chunk().unwrap());
    let attempts_per_seed = if flaw == Flaw::RedrawsOnlyTorsion { 100 } else { 1 };
    loop {
        let seed =
            (rng.random::<u128>() >> if flaw == Flaw::ShortSeed { 64 } else { 0 }).to_le_bytes();
        let lifted = encapsulation.to_edwards(draw(rng, Flaw::FixedSign) as u8 & 1).unwrap();
        let base = lifted * Scalar::from(8_u8).invert() - multiply_seed(&seed);
        for _ in 0..attempts_per_seed {
            let point = base + EIGHT_TORSION[draw(rng, Flaw::FixedTorsion) as usize % 8];
            let tweak =
                draw(rng, Flaw::FixedBranch) as u8 & 1 | draw(rng, Flaw::FixedPadding) as u8 & 0x40;
            let u = point.to_montgomery().0;
            let sign = point.compress().0[31] & 0x80;
            let encoding = if flaw == Flaw::NoElligator {
                Some(u)
            } else {
                to_representative(&u, tweak | sign)
            };
            if let Some(encoding) = encoding {
                return [&selector[..], &seed, &encoding, &entry[36..]].concat();
            }
        }
    }
}

#[test]
fn tips_resemble_derived_cover_unless_the_encoding_omits_a_random_choice() {
    let (mut rng, cascade) = build_group();
    let (rng, ranges) = (&mut rng, SelectorRanges::new(1));
    let cover = derive_cover(&SEAL_CONTEXT, 0, SAMPLE_COUNT, PacketSize::STANDARD);
    let peeled = peel_layers(&cascade.secrets[0], &[cover.into()], None, 1);
    let derived_cover = Vec::from_iter(peeled.iter().map(|packet| packet.bytes()[32..].to_vec()));
    let entries = Vec::from_iter((0..SAMPLE_COUNT).map(|_| seal_cover(rng, &SEAL_CONTEXT, 0)));
    let tips = Vec::from_iter(entries.iter().map(|entry| encode_body(rng, ranges, entry).unwrap()));
    let own_cover = Vec::from_iter((0..SAMPLE_COUNT).map(|_| build_cover_body(rng, &SEAL_CONTEXT)));

    for statistic in list_statistics() {
        statistic.check_bodies("derived cover", &derived_cover, false);
        statistic.check_bodies("tips", &tips, false);
        statistic.check_bodies("sources' cover", &own_cover, false);
        let flaw = statistic.detected_flaw;
        let controls = Vec::from_iter(entries.iter().map(|entry| encode_control(rng, flaw, entry)));
        if flaw != Flaw::NoElligator {
            assert_eq!(decode_body(ranges, &controls[0]), entries[0], "{flaw:?}");
        }
        statistic.check_bodies("control", &controls, true);
    }

    let buckets = own_cover.iter().map(|body| decode_body(ranges, body)[3]);
    assert_eq!(std::collections::HashSet::<u8>::from_iter(buckets).len(), 64);
}
