//! A store's snapshot is refused or gives a sound state, even if it was damaged before it was
//! compressed and checksummed. The `log` target damages the file around it.
#![no_main]

mod edit;
mod state;

use std::sync::LazyLock;

use bytes::Bytes;
use edit::Edit;
use tidemark_kv::block;
use tidemark_mvcc::Machine;

const NO_BASES: [u8; 4] = [0; 4];

/// The first chunk, and the only block uncompressed.
static INTACT: LazyLock<(Vec<u8>, Vec<u8>)> = LazyLock::new(|| {
    let chunks: Vec<_> = state::sample().state().chunks().collect();
    let [header, chunk] = &chunks[..] else {
        panic!("the sample outgrew its block");
    };
    let ((length, frame), mut raw) = (chunk.split_first_chunk().unwrap(), Vec::new());
    // The only base is in the header.
    let frame = frame.strip_prefix(&NO_BASES).unwrap();
    block::decompress(frame, u32::from_le_bytes(*length) as usize, &mut raw).unwrap();
    (header.to_vec(), raw)
});

libfuzzer_sys::fuzz_target!(|edits: [Vec<Edit>; 3]| {
    let edited = |mut bytes: Vec<u8>, edits: &[Edit]| {
        edits.iter().for_each(|edit| edit.apply(&mut bytes));
        bytes
    };
    let (header, raw) = INTACT.clone();
    let raw = edited(raw, &edits[0]);
    let chunk = [
        &(raw.len() as u32).to_le_bytes()[..],
        &NO_BASES,
        &block::compress(&raw),
    ]
    .concat();
    let chunks = [edited(header, &edits[1]), edited(chunk, &edits[2])];

    let mut machine = Machine::default();
    let before = machine.state().view.revision();
    match machine.restore(chunks.into_iter().map(Bytes::from).map(Ok)) {
        Ok(()) => state::check(machine),
        Err(error) => {
            assert!(edits.iter().any(|edits| !edits.is_empty()), "{error}");
            // Only this kind makes a member fetch the state from the others.
            assert_eq!(error.kind(), std::io::ErrorKind::InvalidData, "{error}");
            assert_eq!(machine.state().view.revision(), before);
        }
    }
});
