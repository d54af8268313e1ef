//! The operations that an instruction set provides to the kernel.
//!
//! Every implementation takes time independent of its operands, including masks and indices.

use zeroize::Zeroize;

use super::edwards::EntryGroup;

pub(super) const MAX_LANE_COUNT: usize = 8;
pub(super) const LIMB_COUNT: usize = 5;

/// One integer per lane, least significant limb first.
pub(super) type Limbs<V> = [V; LIMB_COUNT];

/// Bit i belongs to lane i. Bits from `LANE_COUNT` upward are ignored.
pub(super) type LaneMask = u8;
pub(super) const ALL_LANES: LaneMask = 0xff;

/// The values that [`Vector::look_up`] selects from.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct LookupRow(pub(super) [u64; 16]);

/// A register of unsigned 64-bit lanes.
pub(super) trait Vector: Copy + Zeroize + Send + Sync + 'static {
    const BACKEND_NAME: &'static str;
    const LANE_COUNT: usize;

    /// Calls `operation` from a function that is compiled with the instruction set.
    ///
    /// An intrinsic is inlined only into such a function, and is a slow call anywhere else. So
    /// `operation`, and every function between it and an intrinsic, must be `#[inline(always)]`.
    fn run_with_features<Output>(operation: impl FnOnce() -> Output) -> Output;

    /// Loads the first `LANE_COUNT` of `lanes`.
    fn from_lanes(lanes: &[u64]) -> Self;
    /// Returns the lanes, followed by zeros.
    fn to_lanes(self) -> [u64; MAX_LANE_COUNT];

    #[inline(always)]
    fn broadcast(value: u64) -> Self {
        Self::from_lanes(&[value; MAX_LANE_COUNT])
    }

    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn keep_low_bits(self, bit_count: usize) -> Self;
    fn shift_right(self, bit_count: usize) -> Self;
    /// Adds bits 0 to 51 of the product of the low 52 bits of `left` and `right`.
    fn add_low_product(self, left: Self, right: Self) -> Self;
    /// Adds bits 52 to 103 of the product of the low 52 bits of `left` and `right`.
    fn add_high_product(self, left: Self, right: Self) -> Self;

    /// Returns the mask of the lanes in which any of `bits` is set.
    fn test_bits(self, bits: u64) -> LaneMask;

    /// Takes `if_set` in the lanes of `mask` and `self` in the others.
    #[inline(always)]
    fn select(self, mask: LaneMask, if_set: Self) -> Self {
        self.select_expanded(Self::expand_mask(mask), if_set)
    }

    fn expand_mask(mask: LaneMask) -> Self;
    /// Like [`Vector::select`], for a result of [`Vector::expand_mask`]. It must not compile to a
    /// masked load or store, which a processor may skip for an all-zero mask.
    fn select_expanded(self, mask: Self, if_set: Self) -> Self;
    /// Returns the value of `row` at each lane's index, which must be below 16.
    fn look_up(row: &LookupRow, indices: Self) -> Self;
}

/// Evaluates `body` through [`Vector::run_with_features`] of the type `vector`.
macro_rules! with_features {
    ($vector:ty, $body:block) => {
        <$vector>::run_with_features(
            #[inline(always)]
            || $body,
        )
    };
}
pub(super) use with_features;

/// Arithmetic modulo 2^255 - 19. Limb i has the weight 2^(51 i). A factor's limbs have a layout of
/// the implementation's choice, and a product's are integers. The `field` module has their bounds.
pub(super) trait FieldVector: Vector {
    /// Whether a factor's limbs must be at most 2^51, which takes a sequential carry.
    const IS_CARRY_SEQUENTIAL: bool = false;
    /// The number of multiplications of one point from which combs of five teeth are faster.
    const MIN_WIDE_COMB_MULTIPLICATIONS: Option<usize> = None;

    /// Converts integer limbs to the layout of a factor.
    fn pack_limbs(limbs: &Limbs<Self>) -> Limbs<Self>;
    fn unpack_limbs(limbs: &Limbs<Self>) -> Limbs<Self>;

    /// These write their results in place, because the caller would copy a returned one.
    fn multiply_limbs(left: &Limbs<Self>, right: &Limbs<Self>, product: &mut Limbs<Self>);
    fn square_limbs(limbs: &Limbs<Self>, square: &mut Limbs<Self>);
    fn multiply_small(limbs: &Limbs<Self>, factor: u32) -> Limbs<Self>;
    /// Adds 19 times `carry`, which is below 2^13.
    fn add_folded_carry(self, carry: Self) -> Self;

    /// Returns one limb of the entry whose index has the bits of the expanded `masks`, with a binary
    /// tree of selections over all `entries`.
    #[inline(always)]
    fn select_limb(
        entries: &EntryGroup<Self>,
        coordinate: usize,
        limb: usize,
        masks: &[Self; 3],
    ) -> Self {
        let mut pairs = [masks[0]; 4];
        for pair in 0..4 {
            let if_clear = entries[2 * pair].0[coordinate].0[limb];
            let if_set = entries[2 * pair + 1].0[coordinate].0[limb];
            pairs[pair] = if_clear.select_expanded(masks[0], if_set);
        }
        let lower_half = pairs[0].select_expanded(masks[1], pairs[1]);
        lower_half.select_expanded(masks[2], pairs[2].select_expanded(masks[1], pairs[3]))
    }
}
