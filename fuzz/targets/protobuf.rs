//! Any stored value is refused, or served whole in each encoding that it converts to.
#![no_main]

#[path = "../../crates/kube/tests/protocol/protobuf_model.rs"]
mod protobuf_model;

use std::sync::LazyLock;

use tidemark_kube::{Catalog, Encoding, Shape};

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
    Catalog::new("/", "[[collection]]\ngroup = 'batch'\nplural = 'jobs'").unwrap()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let pods = CATALOG.find("", "v1", "pods").unwrap();
    protobuf_model::check(pods, input);
    if let Ok(converted) = protobuf_model::served(pods, input, Shape::Object, Encoding::Protobuf) {
        protobuf_model::check(pods, &converted);
    }
    // The fuzzer would seldom get an envelope right by itself, so its bytes are also put in one.
    if input.len() < 1 << 14 {
        let length = [input.len() as u8 | 0x80, (input.len() >> 7) as u8];
        let head = b"k8s\0\x0a\x09\x0a\x02v1\x12\x03Pod\x12";
        protobuf_model::check(pods, &[&head[..], &length, input].concat());

        // A job's value is rewritten if it has no labels.
        let jobs = CATALOG.find("batch", "v1", "jobs").unwrap();
        let head = b"k8s\0\x0a\x0f\x0a\x08batch/v1\x12\x03Job\x12";
        for value in [input, &[&head[..], &length, input].concat()] {
            for encoding in [Encoding::Json, Encoding::Protobuf] {
                let _may_fail = protobuf_model::served(jobs, value, Shape::Object, encoding);
            }
        }
    }
});
