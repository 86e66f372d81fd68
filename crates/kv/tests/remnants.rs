//! Neither a scan nor a feed shows anything of the deleted value that its values were packed against.

use proptest::collection::vec;
use proptest::prelude::*;
use tidemark_history::{Base, Record, Revision, Value};
use tidemark_kv::block::Entry;
use tidemark_kv::packed;
use tidemark_kv::revealed::{ReceivedBases, SentBases, UsedParts};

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

        for text in bases_sent_by_a_feed(records.iter().map(|it| &it.value)) {
            prop_assert!(!text.windows(PASSWORD.len()).any(|window| window == PASSWORD));
        }
    }
}

/// Checks that each value reads back at the other end.
fn bases_sent_by_a_feed<'a>(values: impl Iterator<Item = &'a Value>) -> Vec<Vec<u8>> {
    let (mut sender, mut receiver) = (SentBases::default(), ReceivedBases::default());
    let mut texts = Vec::new();
    for value in values {
        let mut used = UsedParts::default();
        let bytes = used.write(value);
        if let Some(revealed) = sender.reveal(&used) {
            texts.extend(revealed.bases.iter().map(|it| it.text.to_vec()));
            receiver.learn(revealed);
        }
        assert_eq!(receiver.read(&bytes).as_ref(), Some(value));
    }
    texts
}

#[test]
fn a_feed_sends_a_base_again_only_after_it_has_had_too_many() {
    let values = Vec::from_iter((0..2100).map(|number| {
        let value = Value::from(format!("{number:>8}").repeat(200).as_bytes());
        value.pack(Base::new);
        value
    }));
    let twice = |count| bases_sent_by_a_feed(values[..count].iter().chain(&values[..count])).len();
    assert_eq!((twice(2000), twice(2100)), (2000, 4200));
}
