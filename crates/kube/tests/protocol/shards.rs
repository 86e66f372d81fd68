//! Kubernetes' `shardSelector`.

use tidemark_kube::{Selector, decode};

use crate::{POD_KEY, pods};

fn sharded(text: &str) -> Result<Selector, String> {
    let all = Selector::parse(pods().clone(), "", "").unwrap();
    all.sharded(text).map_err(|status| status.message)
}

fn range(key: &str, start: u128, end: u128) -> String {
    format!("shardRange(object.metadata.{key}, '0x{start:016x}', '0x{end:016x}')")
}

#[test]
fn a_range_holds_its_start_and_not_its_end() {
    // The published 64-bit FNV-1a of "foobar".
    const HASH: u128 = 0x8594_4171_f739_67e8;
    let decoded = decode(pods(), br#"{"metadata":{"uid":"foobar"}}"#);
    for (key, place) in [
        ("uid", POD_KEY),
        ("namespace", b"/registry/pods/foobar/web"),
    ] {
        let holds = |text: &str| sharded(text).unwrap().matches(place, &decoded);
        let (below, above) = (range(key, 0, HASH), range(key, HASH + 1, 1 << 64));
        assert!(holds(&range(key, HASH, HASH + 1)));
        assert!(!holds(&format!("{below} || {above}")));
        assert!(holds(&format!("{below} || {}", range(key, HASH, 1 << 64))));
    }
}

#[test]
fn a_list_repeats_the_selector_as_kubernetes_spells_it() {
    let typed =
        r#" (shardRange ( object.metadata.uid,"0x8000000000000000",'0x10000000000000000' ))"#;
    let selector = sharded(typed).unwrap();
    assert_eq!(
        selector.shard_selector(),
        Some(range("uid", 1 << 63, 1 << 64))
    );
    assert!(!selector.takes_whole_range());
}

#[test]
fn a_bad_shard_selector_is_refused_with_its_cause() {
    for (text, cause) in [
        (range("name", 0, 1), "unsupported field path"),
        (range("uid", 1, 1), "less than"),
        (range("uid", 0, (1 << 64) + 1), "16 lower-case digits"),
        (
            "shardRange(object.metadata.uid, '0x0', '0x8')".into(),
            "16 lower-case digits",
        ),
        (
            range("uid", 0, 1) + "||" + &range("namespace", 1, 2),
            "same field",
        ),
        (
            range("uid", 0, 1) + "&&" + &range("uid", 1, 2),
            "is not shardRange",
        ),
        (range("uid", 0, 1) + ")", "parentheses"),
        (format!("{0}) || ({0}", range("uid", 0, 1)), "parentheses"),
        (
            "(".repeat(249) + &range("uid", 0, 1) + &")".repeat(249),
            "nest",
        ),
        (
            format!("{0} ||\u{a0}{0}", range("uid", 0, 1)),
            "white space",
        ),
        (" ".into(), "is not shardRange"),
    ] {
        let message = sharded(&text).unwrap_err();
        assert!(message.contains(cause), "{text}: {message}");
    }
}
