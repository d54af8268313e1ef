//! Every backend against RFC 7748 and against curve25519-dalek's ladder.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint};
use hex::FromHex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::*;

impl std::fmt::Debug for dyn Backend {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.get_name())
    }
}

fn multiply_reference(scalar: &Scalar, point: &Point) -> Point {
    MontgomeryPoint(*point).mul_clamped(*scalar).0
}

fn parse_hex(text: &str) -> [u8; 32] {
    FromHex::from_hex(text).unwrap()
}

/// Low-order, non-canonical, mixed-order, twist and ordinary points, interleaved.
fn build_test_points(rng: &mut ChaCha20Rng) -> Vec<Point> {
    let mut points = Vec::new();
    for torsion in EIGHT_TORSION {
        let prime_order = EdwardsPoint::mul_base_clamped(rng.random());
        points.extend(
            [torsion, prime_order, prime_order + torsion].map(|point| point.to_montgomery().0),
        );
    }
    // 0 to 20, and p - 2 to 2^255 - 1. Among them are the twist's low-order point -1, p and p + 1.
    for low_byte in 0..=20 {
        let (mut small, mut large) = ([0; 32], [0xff; 32]);
        (small[0], large[0], large[31]) = (low_byte, 0xff - low_byte, 0x7f);
        points.extend([small, large, rng.random()]);
    }
    let mut with_high_bit = points.clone();
    with_high_bit.iter_mut().for_each(|point| point[31] |= 0x80);
    [points, with_high_bit].concat()
}

fn build_test_scalars(rng: &mut ChaCha20Rng, count: usize) -> Vec<Scalar> {
    (0..count)
        .map(|_| match rng.random_range(0..10) {
            0 => [0; 32],
            1 => [0xff; 32],
            _ => rng.random(),
        })
        .collect()
}

#[test]
fn backends_match_rfc_7748_vectors() {
    let scalars = [
        "a546e36bf0527c9d3b16154b82465edd62144c0ac1fc5a18506a2244ba449ac4",
        "4b66e9d4d1b4673c5ad22691957d6af5c11b6421e0ea01d42ca4169e7918ba0d",
    ];
    let points = [
        "e6db6867583030db3594c1a424b15f7c726624ec26b3353b10a903a6d0ab1c4c",
        "e5210f12786811d3f4b7959d0538ae2c31dbe7106fc03c3efc4cd549c715a493",
    ];
    let expected = [
        "c3da55379de9c6908e94ea4df28d084f32eccf03491c71f754b4075577a28552",
        "95cbde9476e8907d7aade45cb4b873f88b595a68799fa152e6f8f7647aac7957",
    ];
    for backend in list_backends() {
        let products = backend.multiply_pairs(&scalars.map(parse_hex), &points.map(parse_hex));
        assert_eq!(*products, expected.map(parse_hex), "{backend:?}");
    }
}

#[test]
fn backends_match_rfc_7748_iteration() {
    let expected = parse_hex("684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51");
    for backend in list_backends() {
        let generator = curve25519_dalek::constants::X25519_BASEPOINT.0;
        let (mut scalar, mut point) = (generator, generator);
        for _ in 0..1000 {
            (scalar, point) = (backend.multiply_all(&scalar, &[point])[0], scalar);
        }
        assert_eq!(scalar, expected, "{backend:?}");
    }
}

#[test]
fn single_multiplications_match_the_reference_on_special_points() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let points = build_test_points(rng);
    let scalar = rng.random();
    let expected: Vec<_> = points.iter().map(|point| multiply_reference(&scalar, point)).collect();
    assert!(expected.iter().any(is_zero));
    for backend in list_backends() {
        assert_eq!(*backend.multiply_all(&scalar, &points), expected, "{backend:?}");
        assert!(backend.multiply_all(&scalar, &[]).is_empty());
    }
}

fn check_peeling_chain(
    backend: &'static dyn Backend,
    rng: &mut ChaCha20Rng,
    points: &[Point],
    layer_count: usize,
) {
    let layer_scalars = build_test_scalars(rng, layer_count);
    let mut elements = points.to_vec();
    let mut chain = backend.start_peeling(elements.clone(), &layer_scalars[0], 2 * layer_count);
    for (layer, layer_scalar) in layer_scalars.iter().enumerate() {
        let expected: Vec<_> =
            elements.iter().map(|element| multiply_reference(layer_scalar, element)).collect();
        assert_eq!(*chain.get_exchanges().elements, elements, "{backend:?}, layer {layer}");
        assert_eq!(*chain.get_exchanges().shared_secrets, expected, "{backend:?}, layer {layer}");
        let blinding_scalars = build_test_scalars(rng, points.len());
        for (element, scalar) in elements.iter_mut().zip(&blinding_scalars) {
            *element = multiply_reference(scalar, element);
        }
        chain.blind_elements(&blinding_scalars, layer_scalars.get(layer + 1));
    }
    assert_eq!(*chain.get_exchanges().elements, elements, "{backend:?}");
}

#[test]
fn peeling_chains_match_the_reference_on_special_points() {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    let points = build_test_points(rng);
    for backend in list_backends() {
        for layer_count in [1, 2, 5] {
            check_peeling_chain(backend, rng, &points, layer_count);
        }
    }
}

#[test]
fn peeling_chains_match_the_reference_for_every_block_length() {
    let rng = &mut ChaCha20Rng::seed_from_u64(3);
    for backend in list_backends() {
        for point_count in 0..=BLOCK_POINT_COUNT {
            let points: Vec<Point> = (0..point_count).map(|_| rng.random()).collect();
            check_peeling_chain(backend, rng, &points, 1 + point_count % 3);
        }
    }
}

#[test]
fn senders_compute_the_exchanges_that_holders_will() {
    let rng = &mut ChaCha20Rng::seed_from_u64(4);
    for backend in list_backends() {
        for packet_count in [1, 3, 8, 19] {
            let layer_scalars = build_test_scalars(rng, 63);
            let keys: Vec<_> = layer_scalars.iter().map(compute_public_key).collect();
            let ephemeral_scalars = build_test_scalars(rng, packet_count);
            let mut elements: Vec<_> = ephemeral_scalars.iter().map(compute_public_key).collect();
            let mut visited_layers = Vec::new();
            backend.prepare_wrapping(&keys).compute_exchanges(
                &ephemeral_scalars,
                &mut |layer, exchanges| {
                    visited_layers.push(layer);
                    assert_eq!(*exchanges.elements, elements, "{backend:?}, layer {layer}");
                    let blinding_scalars = build_test_scalars(rng, packet_count);
                    for (index, element) in elements.iter_mut().enumerate() {
                        let layer_scalar = &layer_scalars[layer];
                        let expected = multiply_reference(layer_scalar, element);
                        assert_eq!(
                            exchanges.shared_secrets[index], expected,
                            "{backend:?}, layer {layer}"
                        );
                        *element = multiply_reference(&blinding_scalars[index], element);
                    }
                    blinding_scalars.into()
                },
            );
            assert_eq!(visited_layers, Vec::from_iter(0..keys.len()));
        }
    }
}

/// The inputs and outputs are from Monocypher's `elligator_dir` and `elligator_inv` test vectors.
#[test]
fn elligator_matches_monocypher_vectors() {
    let representatives = [
        "d3c41ec20dbe9fc33ccc14823d898066f433a892994ffbcc921e9f5ace519d02",
        "e03a05ebde6ca000cdc5c539bf48a1d08222483b87693046e00a411a8d93dd34",
        "e73507d38bae63992b3f57aac48c0abc14509589288457995a2b4ca3490aa207",
        "95a16019041dbefed9832048ede11928d90365f24a38aa7aef1b97e23954101b",
        "f7ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff3f",
    ];
    let expected = [
        "170a436471aaa00d817436197fde47fa3320aa040b48d1d2a9f155e15ce3975e",
        "b8e22e654ae391c44be4760a30d13950651d454c7ec71f0bdf7c5669bb22b564",
        "1e8afffed6bf53fe271ad572473262ded8faec68e5e67ef45ebb82eeba52604f",
        "794f05ba3e3a72958022468c88981e0be5782be1e1145ce2c3c6fde16ded5363",
        "9cdb525555555555555555555555555555555555555555555555555555555555",
    ];
    for backend in list_backends() {
        let points = backend.map_representatives(&representatives.map(parse_hex));
        assert_eq!(*points, expected.map(parse_hex), "{backend:?}");
    }

    let invert =
        |point, tweak| elligator2::to_representative(&parse_hex(point), tweak).map(hex::encode);
    let point = "46951964003c940878063ccfd0348af42150ca16d2646f2c5856e8338377d800";
    let branches = [
        "2820b6b241e0f68a6c4a7fee3d978228ef3ae45533cd410aa91a415331d8612d",
        "3cfb87c46c0b4575ca8175e0ed1c0ae9dae79db78df86997c4847b9f20b27718",
    ];
    assert_eq!([0, 1].map(|tweak| invert(point, tweak).unwrap()), branches);
    assert_eq!(invert("e6f66fdf6e230c603c5e6e59a254ea1476a13eb9511b9549846781e12e52230a", 0), None);
}

#[test]
fn backends_decode_uniform_encodings_alike() {
    let rng = &mut ChaCha20Rng::seed_from_u64(5);
    // The representative 0 maps to the point of order 2, so with the seed 0 the result is neutral.
    let mut representatives = build_test_points(rng);
    representatives.extend((0..200).map(|_| rng.random::<Point>()));
    let encodings: Vec<UniformEncoding> = (representatives.iter())
        .flat_map(|representative| {
            [[0; 16], [0xff; 16], rng.random()]
                .map(|seed| [&seed[..], representative].concat().try_into().unwrap())
        })
        .collect();
    let expected_points = library::Library.decode_points(&encodings);
    assert!(expected_points.iter().any(is_zero));
    let expected_images = library::Library.map_representatives(&representatives);
    for backend in list_backends() {
        for count in [0, 1, 9, representatives.len()] {
            let images = backend.map_representatives(&representatives[..count]);
            assert!(*images == expected_images[..count], "{backend:?}");
            let points = backend.decode_points(&encodings[..3 * count]);
            assert!(*points == expected_points[..3 * count], "{backend:?}");
        }
    }
}

#[test]
fn setting_selects_a_supported_backend() {
    let names: Vec<_> = list_backends().iter().map(|backend| backend.get_name()).collect();
    assert_eq!(names.last(), Some(&"library"));
    #[cfg(target_arch = "x86_64")]
    assert_eq!(
        names.contains(&"avx2"),
        is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
    );
    for name in &names {
        assert_eq!(select_backend(Some(name.as_ref())).get_name(), *name);
    }
    assert_eq!(select_backend(None).get_name(), names[0]);
    assert_eq!(select_backend(Some("unknown".as_ref())).get_name(), names[0]);
}
