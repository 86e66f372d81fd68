//! A block's entries encode back to the bytes they came from, a packed value that is kept reads
//! back, and a bad block is an error.
#![no_main]

use tidemark_history::{Base, portable};
use tidemark_kv::block::{compress, decompress, entries};
use tidemark_kv::packed;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut again = Vec::new();
    let whole = entries(bytes).all(|entry| entry.map(|entry| entry.encode(&mut again)).is_ok());
    assert!(bytes.starts_with(&again));
    assert_eq!(whole, again.len() == bytes.len());

    _ = packed::read(bytes, |entry, kept| {
        assert_eq!(*entry.value.read(), *kept.read())
    });

    let base = Base::new(bytes);
    if let Some(value) = portable::read_inherited(bytes, |_| Some(&base)) {
        assert_eq!(value.read().len(), value.len());
    }

    let mut raw = Vec::new();
    if let Some((length, frame)) = bytes.split_first()
        && decompress(frame, usize::from(*length), &mut raw).is_ok()
    {
        assert_eq!(raw.len(), usize::from(*length));
    }
    decompress(&compress(bytes), bytes.len(), &mut raw).unwrap();
    assert_eq!(raw, bytes);
});
