//! Whatever is compressed, and however the pieces are joined, three independent inflaters give it back.

use std::io::Read;

use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tidemark_deflate::{Effort, compress};

const EFFORTS: [Effort; 2] = [Effort::Quick, Effort::Thorough];
const EMPTY_FINAL_BLOCK: [u8; 2] = [3, 0];
const FLUSH: [u8; 4] = [0, 0, 0xff, 0xff];

fn assert_inflates_to(pieces: &[u8], text: &[u8]) {
    let stream = [pieces, &EMPTY_FINAL_BLOCK].concat();
    let (mut decoder, mut by_zlib) = (flate2::bufread::DeflateDecoder::new(&stream[..]), vec![]);
    decoder.read_to_end(&mut by_zlib).unwrap();
    assert!(by_zlib == text && decoder.get_ref().is_empty());
    assert!(miniz_oxide::inflate::decompress_to_vec(&stream).unwrap() == text);
    assert!(
        sirocco::decompress(sirocco::Format::Deflate, &stream, text.len() + 1).unwrap() == text
    );
}

fn assert_round_trip(text: &[u8]) {
    for effort in EFFORTS {
        let piece = compress(text, 0, effort);
        assert_inflates_to(&piece, text);
        assert!(piece.len() <= text.len() + text.len() / 1000 + 12);
    }
}

fn noise(length: usize, alphabet: u16, seed: u64) -> Vec<u8> {
    let mut random = SmallRng::seed_from_u64(seed);
    Vec::from_iter((0..length).map(|_| random.random_range(0..alphabet) as u8))
}

fn append_copy(text: &mut Vec<u8>, length: usize, distance: usize) {
    for _ in 0..length {
        text.push(text[text.len() - distance]);
    }
}

/// Noise and copies, whose lengths and distances often lie at deflate's limits.
fn texts() -> impl Strategy<Value = Vec<u8>> {
    let length =
        prop_oneof![8 => 0..40usize, 4 => 250..270usize, 3 => 0..3000usize, 1 => 0..90_000usize];
    let distance = prop_oneof![
        1..20usize,
        1..5000usize,
        32_760..32_780usize,
        65_530..65_540usize
    ];
    let alphabet = prop::sample::select(&[1u16, 2, 16, 64, 256]);
    let part = (length, prop::option::of(distance), alphabet, any::<u64>());
    prop::collection::vec(part, 0..80).prop_map(|parts| {
        let mut text = Vec::new();
        for (length, distance, alphabet, seed) in parts {
            match distance.filter(|&distance| distance <= text.len()) {
                Some(distance) => append_copy(&mut text, length, distance),
                None => text.extend(noise(length, alphabet, seed)),
            }
        }
        text
    })
}

proptest! {
    #[test]
    fn pieces_join_into_one_stream(
        text in texts(),
        cuts in prop::collection::vec((0.0..=1.0, 0.0..=1.0, any::<bool>(), 0..2usize), 0..6),
    ) {
        let (mut stream, mut from) = (Vec::new(), 0);
        for (share, known, has_history, effort) in cuts.into_iter().chain([(1.0, 0.0, false, 0)]) {
            let to = from + ((text.len() - from) as f64 * share) as usize;
            let history = usize::from(has_history) * (from as f64 * known) as usize;
            let piece = compress(&text[from - history..to], history, EFFORTS[effort]);
            prop_assert!(piece.ends_with(&FLUSH));
            stream.extend(piece);
            from = to;
        }
        assert_inflates_to(&stream, &text);
    }

    #[test]
    fn short_texts_come_back(text in prop::collection::vec(0..3u8, 0..200)) {
        assert_round_trip(&text);
    }
}

#[test]
fn matches_of_every_length_and_at_the_edge_of_the_window_come_back() {
    for length in 0..800 {
        assert_round_trip(&vec![0; length]);
        let mut text = noise(800, 256, 1);
        append_copy(&mut text, length, 800);
        assert_round_trip(&text);
    }
    for distance in 32_766..32_771 {
        let mut text = [noise(300, 256, 2), vec![0; distance - 300]].concat();
        append_copy(&mut text, 300, distance);
        assert_round_trip(&text);
    }
}

#[test]
fn noise_and_sameness_come_back_at_the_limits_of_blocks() {
    for length in [65_535, 65_536, 128 << 10, (128 << 10) + 1, 1 << 20] {
        for alphabet in [1, 200, 256] {
            assert_round_trip(&noise(length, alphabet, 3));
        }
    }
}

#[test]
fn a_code_that_would_be_deeper_than_deflate_allows_is_limited() {
    // Counts that double make the tree as deep as it can be, and the noise leaves few matches.
    let rare = (0..11).flat_map(|rank| vec![200 + rank; 1 << rank]);
    let mut text = Vec::from_iter(rare.chain(noise(125_000, 100, 4)));
    text.shuffle(&mut SmallRng::seed_from_u64(5));
    assert_round_trip(&text);
}

#[test]
fn similar_objects_shrink_more_than_with_zlib() {
    let mut random = SmallRng::seed_from_u64(6);
    let object = |number: usize| {
        let (uid, id, host) = random.random::<(u128, u128, u16)>();
        let app = number / 20;
        format!(
            r#"{{"metadata":{{"name":"app-{app}-{number}","namespace":"default","uid":"{uid:032x}","labels":{{"app":"app-{app}"}}}},"spec":{{"containers":[{{"name":"main","image":"registry.example.com/app-{app}:1.2","imagePullPolicy":"IfNotPresent"}}],"nodeName":"node-{host}"}},"status":{{"phase":"Running","containerID":"containerd://{id:032x}"}}}}"#
        )
    };
    let text = String::from_iter((0..400).map(object));
    for (effort, level) in [(Effort::Quick, 2), (Effort::Thorough, 9)] {
        let level = flate2::Compression::new(level);
        let by_zlib = flate2::bufread::DeflateEncoder::new(text.as_bytes(), level);
        let by_zlib = std::io::BufReader::new(by_zlib).bytes().count();
        let own = compress(text.as_bytes(), 0, effort).len();
        assert!(own < by_zlib, "{effort:?}: {own} and {by_zlib}");
    }
}

#[test]
fn a_piece_refers_to_its_history() {
    let text = noise(2000, 256, 7).repeat(2);
    for effort in EFFORTS {
        assert!(compress(&text, 2000, effort).len() < 50);
    }
}
