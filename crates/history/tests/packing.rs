//! Whatever is packed reads back, and no code from elsewhere can make reading fail.

use proptest::collection::vec;
use proptest::prelude::*;
use tidemark_history::{Packed, Record, Value, ValueRef};

/// Stretches of shared text, hexadecimal digits, repeats and noise, of lengths around every limit.
fn text() -> impl Strategy<Value = Vec<u8>> {
    let shared = Vec::from_iter((0..1000).flat_map(|n| format!("{n} ").into_bytes()));
    let part = prop_oneof![
        4 => (0..2000_usize, 0..600_usize).prop_map(move |(at, length)| shared[at..][..length].to_vec()),
        2 => "[0-9a-f]{0,40}|[0-9a-f]{250,260}|[/-:`-gA-F]{30}".prop_map(String::into_bytes),
        1 => (vec(any::<u8>(), 1..40), 0..1000_usize).prop_map(|(unit, count)| unit.repeat(count)),
        1 => vec(any::<u8>(), 0..200),
    ];
    vec(part, 4..20).prop_map(|parts| parts.concat())
}

fn code_of(value: &Value) -> Option<Vec<u8>> {
    ValueRef::Value(value).if_packed(|packed| packed.code.to_vec())
}

proptest! {
    #[test]
    fn a_packed_value_reads_back_here_and_elsewhere(text in text()) {
        let value = Value::from(&text[..]);
        value.pack();
        let mut appended = b"before".to_vec();
        ValueRef::Value(&value).append_to(&mut appended);
        prop_assert_eq!(appended, [b"before", &text[..]].concat());
        if let Some(code) = code_of(&value) {
            let sent = Packed::checked(&code, &[]).unwrap();
            prop_assert_eq!(ValueRef::Packed(&sent).to_value(), value);
        }
    }

    #[test]
    fn a_damaged_code_is_refused_or_can_be_read(
        text in text(), at in 0..80_usize, flip in 1..=255_u8,
    ) {
        let value = Value::from(&text[..]);
        value.pack();
        let mut code = code_of(&value).unwrap_or(text);
        code.get_mut(at).into_iter().for_each(|byte| *byte ^= flip);
        if let Some(sent) = Packed::checked(&code, &[]) {
            let sent = ValueRef::Packed(&sent);
            prop_assert_eq!(sent.read().len(), sent.len());
        }
    }
}

#[test]
fn hexadecimal_digits_take_half_their_length() {
    let hash = |n: u64| format!("{:016x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let value = Value::from(String::from_iter((1..200).map(hash)).as_bytes());
    value.pack();
    assert!(code_of(&value).unwrap().len() < value.len() * 55 / 100);
}

#[test]
fn a_clone_shares_the_code() {
    let value = Value::from(&[b'x'; 2000][..]);
    value.pack();
    let address = |it: &Value| {
        ValueRef::Value(it)
            .if_packed(|packed| packed.code.as_ptr())
            .unwrap()
    };
    assert_eq!(address(&value.clone()), address(&value));
}

/// With its two counts it fills a size class of the allocator.
#[test]
fn a_record_stays_small() {
    assert_eq!(size_of::<Record>(), 96);
}
