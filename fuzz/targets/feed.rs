//! Packed values cross a feed unchanged, and no bytes make its reader fail.
#![no_main]

use tidemark_history::portable;
use tidemark_kv::revealed::ReceivedBases;

#[derive(Debug, arbitrary::Arbitrary)]
enum Piece<'a> {
    Repeated { start: u16, length: u8 },
    New(&'a [u8]),
}

libfuzzer_sys::fuzz_target!(|input: (&[u8], Vec<Piece>)| {
    let (common, pieces) = input;
    let (received, mut bytes) = (ReceivedBases::default(), Vec::new());
    for piece in pieces {
        match piece {
            Piece::Repeated { start, length } => {
                bytes.extend(common.iter().cycle().skip(start.into()).take(length.into()));
            }
            Piece::New(new) => bytes.extend(new),
        }
    }
    _ = received.read(&bytes).map(|it| it.to_bytes());
    // Shorter values are not packed.
    bytes.resize(bytes.len().max(1024), b' ');

    let value = portable::read(&portable::make(&bytes, b"outline"), |_| None);
    let mut on_the_wire = Vec::new();
    portable::write(&value.unwrap(), &mut on_the_wire);
    assert_eq!(*received.read(&on_the_wire).unwrap().read(), *bytes);
});
