//! The block codec reads back what was written, and survives anything else.

use proptest::collection::vec;
use proptest::prelude::*;
use tidemark_history::{KnownBases, Record, Revision, ValueRef};
use tidemark_kv::block::{self, Entry};
use tidemark_kv::packed;
use tidemark_proto::tidemark::v1::Block;

type Fields = (Vec<u8>, Vec<u8>, [i64; 4]);

fn records() -> impl Strategy<Value = Vec<Fields>> {
    vec(
        (
            vec(any::<u8>(), 0..20),
            vec(0..4_u8, 0..200),
            any::<[i64; 4]>(),
        ),
        0..12,
    )
}

fn entry((key, value, [create_revision, mod_revision, version, lease]): &Fields) -> Entry<'_> {
    Entry {
        key,
        value: ValueRef::Slice(value),
        create_revision: *create_revision,
        mod_revision: *mod_revision,
        version: *version,
        lease: *lease,
    }
}

fn pack(entries: &[Entry]) -> Vec<u8> {
    let mut raw = Vec::new();
    entries.iter().for_each(|entry| entry.encode(&mut raw));
    raw
}

fn compressed(raw: &[u8]) -> Block {
    Block {
        raw_length: raw.len() as u32,
        payload: block::compress(raw).into(),
        ..Block::default()
    }
}

/// Values that resemble each other, long enough to pack, among short and incompressible ones.
fn packable_records() -> impl Strategy<Value = Vec<Fields>> {
    let similar = (vec(0..40_u8, 0..120), vec(any::<u8>(), 0..40)).prop_map(|(words, own)| {
        let words = words
            .iter()
            .map(|word| format!("{{\"name\":\"word-{word}\",\"ready\":true}},"));
        [words.collect::<String>().into_bytes(), own].concat()
    });
    let value = prop_oneof![3 => similar, 1 => vec(any::<u8>(), 0..2000)];
    vec((vec(any::<u8>(), 0..20), value, any::<[i64; 4]>()), 1..8)
}

/// With each value packed, if that pays.
fn packed_payload(records: &[Fields]) -> Vec<u8> {
    let held: Vec<_> = records
        .iter()
        .map(|fields| entry(fields).to_record(()))
        .collect();
    for record in &held {
        record.value.pack();
    }
    let mut payload = Vec::new();
    packed::write(
        &held.iter().map(Entry::from).collect::<Vec<_>>(),
        KnownBases::ALL,
        &mut payload,
    );
    payload
}

proptest! {
    #[test]
    fn packed_entries_come_back_as_written(records in packable_records()) {
        let read = packed::read(&packed_payload(&records), |entry, kept| {
            (entry.to_record(()), entry.to_record_with(kept, ()))
        });
        let written = records.iter().map(|fields| entry(fields).to_record(()));
        let expected: Vec<_> = written.map(|record| (record.clone(), record)).collect();
        prop_assert_eq!(read.unwrap(), expected);
    }

    #[test]
    fn whatever_is_kept_from_a_damaged_payload_can_be_read_again(
        records in packable_records(), at in any::<prop::sample::Index>(), flip in 1..=255_u8,
    ) {
        let mut payload = packed_payload(&records);
        *at.get_mut(&mut payload) ^= flip;
        _ = packed::read(&payload, |entry, kept| assert_eq!(entry.value, ValueRef::Value(&kept)));
    }

    #[test]
    fn entries_come_back_as_written(records in records()) {
        let written: Vec<_> = records.iter().map(entry).collect();
        let raw = block::unpack(&compressed(&pack(&written))).unwrap();
        prop_assert_eq!(raw.len(), written.iter().map(Entry::encoded_len).sum::<usize>());
        prop_assert_eq!(block::entries(&raw).collect::<Result<Vec<_>, _>>().unwrap(), written);
    }

    #[test]
    fn a_cut_block_gives_a_prefix_and_then_an_error(records in records(), cut in any::<prop::sample::Index>()) {
        let written: Vec<_> = records.iter().map(entry).collect();
        let raw = pack(&written);
        let cut = &raw[..cut.index(raw.len() + 1)];
        let read: Vec<_> = block::entries(cut).map_while(Result::ok).collect();
        prop_assert!(written.starts_with(&read));
        let errors = block::entries(cut).filter(Result::is_err).count();
        prop_assert_eq!(errors, usize::from(pack(&read).len() < cut.len()));
    }

    #[test]
    fn whatever_decodes_from_garbage_encodes_back_to_it(garbage in vec(prop_oneof![9 => Just(0), 1 => any::<u8>()], 0..400)) {
        let read: Vec<_> = block::entries(&garbage).map_while(Result::ok).collect();
        prop_assert!(garbage.starts_with(&pack(&read)));
    }

    #[test]
    fn a_damaged_frame_unpacks_to_its_claimed_length_or_fails(
        records in records(), at in any::<prop::sample::Index>(), flip in 1..=255_u8,
    ) {
        let block = compressed(&pack(&records.iter().map(entry).collect::<Vec<_>>()));
        let mut payload = block.payload.to_vec();
        *at.get_mut(&mut payload) ^= flip;
        if let Ok(raw) = block::unpack(&Block { payload: payload.into(), ..block }) {
            prop_assert_eq!(raw.len(), block.raw_length as usize);
        }
    }
}

#[test]
fn a_false_length_is_refused() {
    for raw_length in [0, 99, 101, u32::MAX] {
        assert!(
            block::unpack(&Block {
                raw_length,
                ..compressed(&[7; 100])
            })
            .is_err()
        );
        assert!(
            block::unpack(&Block {
                raw_length,
                payload: vec![7; 100].into(),
                ..Block::default()
            })
            .is_err()
        );
    }
}

#[test]
fn a_value_that_0_6_packed_against_a_base_is_refused_by_name() {
    let record: Record = Record::tombstone(b"k"[..].into(), Revision(1));
    let mut payload = Vec::new();
    Entry::from(&record).encode_with(&mut payload, |out| {
        out.extend(((1u32 << 31) + 1).to_le_bytes());
        out.extend(b"\x04\0\0\0base\0\0\0\0");
    });
    let refusal = packed::read(&payload, |_, _| ()).unwrap_err();
    assert!(refusal.to_string().contains("0.6.0"), "{refusal}");
}
