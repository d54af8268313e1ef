//! An encoding of any existing X25519 public key as uniform bytes.
//!
//! An encoding is `seed || representative`, and stands for `8 * (lift(map(representative)) + seed * G)`.
//! `map` is Elligator 2, and `lift` takes the sign of x from bit 255 of the representative.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, Scalar};
use rand::{CryptoRng, Rng};
use subtle::{Choice, ConditionallyNegatable, ConditionallySelectable, ConstantTimeEq};

use super::{Point, read_point};

pub(super) const SEED_BYTES: usize = 16;
pub(crate) const UNIFORM_ENCODING_BYTES: usize = SEED_BYTES + size_of::<Point>();
pub(crate) type UniformEncoding = [u8; UNIFORM_ENCODING_BYTES];

/// In the last byte of a representative, and of a compressed Edwards point.
const SIGN_BIT: u8 = 0x80;

/// Draws uniformly from all encodings of `point`. Returns `None` unless `point` is the canonical
/// u-coordinate of a point of prime order.
pub(crate) fn encode_point(rng: &mut impl CryptoRng, point: &Point) -> Option<UniformEncoding> {
    static COFACTOR_INVERSE: std::sync::LazyLock<Scalar> =
        std::sync::LazyLock::new(|| Scalar::from(8_u8).invert());
    let quotient = MontgomeryPoint(*point).to_edwards(0)? * *COFACTOR_INVERSE;
    if quotient.is_small_order() || quotient.mul_by_cofactor().to_montgomery().0 != *point {
        return None;
    }
    // An attempt that kept any random value of the previous one would bias the result.
    std::iter::repeat_with(|| attempt_encoding(rng, quotient)).flatten().next()
}

/// Succeeds for about half of the random values.
fn attempt_encoding(
    rng: &mut impl CryptoRng,
    mut quotient: EdwardsPoint,
) -> Option<UniformEncoding> {
    let (seed, [negation_bit, torsion_bits, tweak]): ([u8; SEED_BYTES], [u8; 3]) = rng.random();
    quotient.conditional_negate(Choice::from(negation_bit & 1));
    let mut torsion = EIGHT_TORSION[0];
    for (index, candidate) in (0_u8..).zip(&EIGHT_TORSION) {
        torsion.conditional_assign(candidate, index.ct_eq(&(torsion_bits % 8)));
    }
    let candidate = quotient + torsion - multiply_seed(&seed);
    // Bit 0 of the tweak selects the branch of the map, and bit 6 becomes the padding bit.
    let mut representative =
        elligator2::to_representative(&candidate.to_montgomery().0, tweak & !SIGN_BIT)?;
    representative[31] |= candidate.compress().0[31] & SIGN_BIT;
    let mut encoding = [0; UNIFORM_ENCODING_BYTES];
    encoding[..SEED_BYTES].copy_from_slice(&seed);
    encoding[SEED_BYTES..].copy_from_slice(&representative);
    Some(encoding)
}

/// Decodes any bytes. The neutral element becomes 0.
pub(super) fn decode_point(encoding: &UniformEncoding) -> Point {
    let representative = read_point(&encoding[SEED_BYTES..]);
    let lifted = MontgomeryPoint(elligator2::from_representative(&representative))
        .to_edwards(representative[31] >> 7)
        .expect("Elligator 2 maps to the curve");
    (lifted + multiply_seed(&encoding[..SEED_BYTES])).mul_by_cofactor().to_montgomery().0
}

fn multiply_seed(seed: &[u8]) -> EdwardsPoint {
    let mut scalar = [0; 32];
    scalar[..SEED_BYTES].copy_from_slice(seed);
    EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(scalar))
}
