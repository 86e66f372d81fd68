//! A value is served alike with and without its outline, the store accepts every value that can be
//! served, and a damaged outline or note causes no panic.
#![no_main]

mod edit;

use std::sync::{Arc, LazyLock};

use arbitrary::{Arbitrary, Unstructured};
use edit::Edit;
use tidemark_history::{KnownBases, Revision, Value, ValueRef, portable};
use tidemark_kube::{
    Catalog, Collection, Decoded, Encoding, Format, Renderer, Shape, Stored, Verdict,
    decode_stored, judge_and_outline, judge_overwrite,
};

const KEY: &[u8] = b"/pods/a/b";
const POD_ENVELOPE: &[u8] = b"k8s\0\x0a\x09\x0a\x02v1\x12\x03Pod\x12";

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| Catalog::new("/", "").unwrap());

fn served(pods: &Arc<Collection>, value: &[u8], decoded: &Decoded) -> Vec<Option<Vec<u8>>> {
    let mut forms = Vec::new();
    for encoding in [Encoding::Json, Encoding::Protobuf] {
        for shape in [Shape::Object, Shape::Metadata] {
            let stored = Stored {
                key: KEY,
                value: ValueRef::Slice(value),
                decoded,
                revision: Revision(1),
            };
            let (mut renderer, mut out) = (
                Renderer::new(pods.clone(), Format { shape, encoding }),
                Vec::new(),
            );
            forms.push(renderer.object(&mut out, stored, 0).is_ok().then_some(out));
        }
    }
    forms
}

fn check(value: &[u8], rest: &[u8]) {
    let pods = CATALOG.find("", "v1", "pods").unwrap();
    let (verdict, mut outline) = judge_and_outline(pods, KEY, value);
    let decoded = decode_stored(pods, KEY, value, None);
    assert!(!matches!(
        (&verdict, &decoded),
        (Verdict::Damaged(_), Decoded::Object(_))
    ));

    served(pods, value, &decode_stored(pods, KEY, value, Some(rest)));
    let old: Value = portable::read(&portable::make(rest, &outline, KnownBases::ALL)).unwrap();
    assert_eq!(*old.read(), *rest);
    judge_overwrite(pods, KEY, value, (&old, 2));

    if !outline.is_empty() {
        let outlined = Decoded::from_outline(pods, &outline, value.len()).unwrap();
        assert_eq!(
            served(pods, value, &outlined),
            served(pods, value, &decoded)
        );
        let edits = Vec::<Edit>::arbitrary_take_rest(Unstructured::new(rest));
        edits.iter().flatten().for_each(|it| it.apply(&mut outline));
        if let Some(damaged) = Decoded::from_outline(pods, &outline, value.len()) {
            served(pods, value, &damaged);
        }
    }
}

// The value ends at a `#`. The rest serves as a note, as an earlier version, and as edits to the outline.
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut parts = input.splitn(2, |byte| *byte == b'#');
    let (value, rest) = (parts.next().unwrap(), parts.next().unwrap_or_default());
    check(value, rest);
    let mut enveloped = POD_ENVELOPE.to_vec();
    prost::encode_length_delimiter(value.len(), &mut enveloped).unwrap();
    check(&[&enveloped, value].concat(), rest);
});
