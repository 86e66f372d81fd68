//! A scan's payload shows nothing of the deleted value that its values were packed against.

use proptest::collection::vec;
use proptest::prelude::*;
use tidemark_history::{Base, Record, Revision};
use tidemark_kv::block::Entry;
use tidemark_kv::packed;

const PASSWORD: &[u8] = b"PASSWORD";

/// Runs of shared text, of any length, between words of their own.
fn text() -> impl Strategy<Value = Vec<u8>> {
    let shared: Vec<u8> = (0..600)
        .flat_map(|n| format!("{n} ").into_bytes())
        .collect();
    let part = (0..1500_usize, 0..600_usize, "[a-z]{0,20}|[a-z]{300}");
    vec(part, 8..20).prop_map(move |parts| {
        let parts = parts.iter();
        let text = parts.flat_map(|(at, length, own)| [&shared[*at..][..*length], own.as_bytes()]);
        [&shared[..1024]]
            .into_iter()
            .chain(text)
            .collect::<Vec<_>>()
            .concat()
    })
}

proptest! {
    #[test]
    fn values_read_back_and_the_rest_of_their_bases_is_withheld(
        deleted in [text(), text()],
        values in vec(text(), 1..8),
        at in 0..1024_usize,
    ) {
        let bases = deleted.map(|text| Base::new(&[&text[..at], PASSWORD, &text[at..]].concat()));
        let records: Vec<Record> = values.iter().zip(bases.iter().cycle()).map(|(value, base)| {
            let record = Record { value: value[..].into(), ..Record::tombstone(b"k"[..].into(), Revision(1)) };
            record.value.pack(|_| base.clone());
            record
        }).collect();
        let mut payload = Vec::new();
        packed::write(&records.iter().map(Entry::from).collect::<Vec<_>>(), &mut payload);

        let read = packed::read(&payload, |_, value| value.read().to_vec());
        prop_assert_eq!(read.unwrap(), values);
        prop_assert!(!payload.windows(PASSWORD.len()).any(|window| window == PASSWORD));
    }
}
