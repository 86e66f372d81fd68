//! The fixed bases, judged on recorded objects that they were not trained on.

use serde_json::Value as Json;
use tidemark_history::{Base, KnownBases, Record, Revision, Value, ValueRef, portable};
use tidemark_kv::block::Entry;
use tidemark_kv::packed;

/// The values of one resource, or of all, in protobuf and in JSON.
fn recorded(resource: Option<&str>) -> [Vec<Vec<u8>>; 2] {
    let file = include_bytes!("../../bench/recorded/workloads.jsonl.zst");
    let text = String::from_utf8(zstd::decode_all(&file[..]).unwrap()).unwrap();
    let (mut protobuf, mut json) = (Vec::new(), Vec::new());
    for line in text.lines().skip(1) {
        let line: Json = serde_json::from_str(line).unwrap();
        if resource.is_none_or(|it| line["resource"] == it) {
            let latin_1 = line["protobuf"].as_str().unwrap().chars();
            protobuf.push(latin_1.map(|it| it as u8).collect());
            json.push(line["json"].as_str().unwrap().into());
        }
    }
    [protobuf, json]
}

fn taken_by_member(value: &[u8], known: KnownBases) -> Value {
    portable::read(&portable::make(value, &[], known)).unwrap()
}

/// The number of the base that its code names.
fn base_of(value: ValueRef<'_>) -> u8 {
    value.if_packed(|packed| packed.code[3]).unwrap_or(0)
}

/// Logs and snapshots name these. If this fails, restore the base, and add the new one at the end.
#[test]
fn a_released_base_never_changes() {
    let released = [
        0x3149_9c2f_829f_5afe,
        0xa8e4_9e31_4c27_a311,
        0xd329_6df5_e00c_e9e5,
        0xbbb3_b6c3_27a6_456f,
        0xb67b_a19a_3861_2cdb,
        0x70f9_9307_654e_fb4f,
        0x1afd_fd63_d1e8_70e8,
        0xb55e_5a8c_ab14_8d6e,
        0xb6e5_4fcb_71ca_afcc,
        0x5e06_c7dc_2a84_91a0,
        0x496e_b9f0_2dc2_2e24,
        0x3353_a14a_0d90_ae68,
        0xe3ce_5153_1385_35b4,
        0x5b29_d835_3b58_246e,
    ];
    let ids = (1..).map_while(Base::fixed).map(Base::id);
    assert_eq!(Vec::from_iter(ids), released);
    assert_eq!(u32::from(KnownBases::ALL) as usize, released.len());
}

#[test]
fn a_code_names_its_base_alike_in_every_version() {
    let held = |number| {
        let id = Base::empty().id().to_le_bytes();
        portable::read(
            &[
                &[2, 0, 0, 0, 0],
                &id[..],
                &[1, 0, 0, number, 1, 9, 3, 0, b'x'],
            ]
            .concat(),
        )
    };
    let text = Base::fixed(5).unwrap().text();
    assert_eq!(*held(5).unwrap().read(), [b"x", &text[3..12]].concat());
    assert!(held(0).is_none() && held(u32::from(KnownBases::ALL) as u8 + 1).is_none());
}

#[test]
fn each_kind_and_encoding_has_its_base_and_gains_by_it() {
    let kinds = [
        ("secrets", 1, 75),
        ("pods", 3, 55),
        ("leases", 5, 45),
        ("nodes", 7, 75),
        ("services", 9, 40),
        ("endpointslices", 11, 55),
        ("deployments", 13, 50),
    ];
    for (resource, first_base, most_percent) in kinds {
        for (values, base) in recorded(Some(resource)).iter().zip(first_base..) {
            let [before, now] = [KnownBases::NONE, KnownBases::ALL]
                .map(|known| Vec::from_iter(values.iter().map(|it| taken_by_member(it, known))));
            assert!(now.iter().all(|it| base_of(ValueRef::Value(it)) == base));
            let [before, now]: [usize; 2] =
                [before, now].map(|it| it.iter().map(Value::held_len).sum());
            assert!(
                now * 100 < before * most_percent,
                "{resource}: {now} of {before} bytes"
            );
        }
    }
}

/// Nothing that was packed before it has a bearing, nor has the way by which it came.
#[test]
fn the_held_length_of_a_value_depends_only_on_its_own_bytes() {
    let values = recorded(None).concat();
    let first = Vec::from_iter(
        values
            .iter()
            .map(|it| taken_by_member(it, KnownBases::ALL).held_len()),
    );
    let mut other = &values[0];
    for (value, length) in values.iter().zip(first).rev() {
        let (from_etcd, upgraded) = (
            Value::from(&value[..]),
            taken_by_member(value, KnownBases::NONE),
        );
        for (held, packed_before) in [(from_etcd, other), (upgraded, value)] {
            taken_by_member(packed_before, KnownBases::ALL);
            held.pack();
            assert_eq!(held.held_len(), length);
            assert_eq!(*held.read(), **value);
        }
        other = value;
    }
}

#[test]
fn a_reader_is_sent_no_base_that_it_does_not_know() {
    for value in recorded(None).concat() {
        let record = Record::<()> {
            value: taken_by_member(&value, KnownBases::ALL),
            ..Record::tombstone(b"key"[..].into(), Revision(1))
        };
        let held = base_of(ValueRef::Value(&record.value));
        for known in [0, 4, u8::MAX] {
            let (mut fed, mut block, bases) = (Vec::new(), Vec::new(), u32::from(known).into());
            portable::write(&record.value, bases, &mut fed);
            packed::write(&[Entry::from(&record)], bases, &mut block);
            let scanned = packed::read(&block, |_, kept| kept).unwrap().remove(0);
            for sent in [portable::read(&fed).unwrap(), scanned] {
                assert_eq!(*sent.read(), *value);
                assert_eq!(
                    base_of(ValueRef::Value(&sent)),
                    if held <= known { held } else { 0 }
                );
            }
        }
    }
}
