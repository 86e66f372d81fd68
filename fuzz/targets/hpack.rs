//! The header blocks of one connection decode as they do in an independent library.
#![no_main]

#[allow(dead_code, reason = "the target http2 reads what the encoder writes")]
#[path = "../../crates/net/src/http2/hpack.rs"]
mod hpack;
#[path = "../../crates/net/src/http2/huffman.rs"]
mod huffman;

use hpack::Name;
use http::HeaderName;

fn name_of(text: &[u8]) -> Name {
    match text {
        b":method" => Name::Method,
        b":scheme" => Name::Scheme,
        b":authority" => Name::Authority,
        b":path" => Name::Path,
        _ => HeaderName::from_lowercase(text).map_or(Name::Forbidden, Name::Header),
    }
}

libfuzzer_sys::fuzz_target!(|blocks: Vec<&[u8]>| {
    let (mut ours, mut theirs) = (hpack::Decoder::default(), loona_hpack::Decoder::new());
    theirs.set_max_allowed_table_size(4096);
    for block in blocks {
        // The library refuses a block that only resizes the table, so each ends with `:method: GET`.
        let block = [block, &[0x82]].concat();
        let mut fields = Vec::new();
        let outcome = ours.decode(&block, |it| {
            fields.push((it.name.clone(), it.bytes, it.value.to_vec()))
        });
        let Ok(expected) = theirs.decode(&block) else {
            return assert!(outcome.is_err());
        };
        let expected = expected.into_iter();
        let expected = Vec::from_iter(
            expected.map(|(name, value)| (name_of(&name), name.len() + value.len() + 32, value)),
        );
        if outcome.is_err() {
            // Unlike RFC 7541, it also lets the table be resized after a block's first field.
            return assert!(!fields.is_empty() && expected.starts_with(&fields));
        }
        assert_eq!(fields, expected);
    }
});
