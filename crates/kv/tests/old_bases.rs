//! What a server of 0.6.0 packed against a base is held as if that base had never been.

use bytes::BufMut;
use tidemark_history::{Base, Record, Revision, Value, ValueRef};
use tidemark_kv::block::Entry;
use tidemark_kv::packed;
use tidemark_kv::revealed::ReceivedBases;
use tidemark_proto::etcdserverpb::{RevealedBase, RevealedBases};

const OUTLINE: &[u8] = b"an outline";

fn base() -> Vec<u8> {
    (0..255).collect()
}

/// Five copies of the base.
fn code() -> Vec<u8> {
    [vec![5, 0, 0, 0], [0, 255, 0, 0].repeat(5)].concat()
}

fn put_counted(out: &mut Vec<u8>, bytes: &[u8]) {
    out.put_u32_le(bytes.len() as u32);
    out.put_slice(bytes);
}

fn assert_packed_alone(value: ValueRef<'_>) {
    let alone = Value::from(&base().repeat(5)[..]);
    alone.pack();
    assert_eq!(value.to_value(), alone);
    assert_eq!(value.to_value().held_len(), alone.held_len());
    assert_eq!(value.with_outline(<[u8]>::to_vec), OUTLINE);
}

#[test]
fn a_value_from_a_block_is_packed_anew() {
    let mut payload = Vec::new();
    let record: Record = Record::tombstone(b"k"[..].into(), Revision(1));
    Entry::from(&record).encode_with(&mut payload, |out| {
        out.put_u32_le((1 << 31) + 1);
        put_counted(out, &base());
        put_counted(out, OUTLINE);
        out.extend(code());
    });
    let read = packed::read(&payload, |entry, _| assert_packed_alone(entry.value));
    assert_eq!(read.unwrap().len(), 1);
}

#[test]
fn a_value_from_a_feed_is_packed_anew() {
    let (id, text) = (Base::new(&base()).id(), base().into());
    let mut received = ReceivedBases::default();
    received.learn(RevealedBases {
        starts_afresh: false,
        bases: vec![RevealedBase { id, text }],
    });
    let mut sent = vec![2];
    put_counted(&mut sent, OUTLINE);
    sent.put_u64_le(id);
    sent.extend(code());
    assert_packed_alone(ValueRef::Value(&received.read(&sent).unwrap()));
}
