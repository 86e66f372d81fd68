//! Packed values cross a feed unchanged, and no bytes make its reader fail.
#![no_main]

use tidemark_history::{KnownBases, portable};

#[derive(Debug, arbitrary::Arbitrary)]
enum Piece<'a> {
    Repeated { start: u16, length: u8 },
    New(&'a [u8]),
}

libfuzzer_sys::fuzz_target!(|input: (&[u8], Vec<Piece>)| {
    let (common, pieces) = input;
    let mut bytes = Vec::new();
    for piece in pieces {
        match piece {
            Piece::Repeated { start, length } => {
                bytes.extend(common.iter().cycle().skip(start.into()).take(length.into()));
            }
            Piece::New(new) => bytes.extend(new),
        }
    }
    _ = portable::read(&bytes).map(|it| it.to_bytes());
    // Shorter values are not packed.
    bytes.resize(bytes.len().max(128), b' ');

    let value = portable::read(&portable::make(&bytes, b"outline", KnownBases::ALL));
    for known in [KnownBases::NONE, KnownBases::ALL] {
        let mut on_the_wire = Vec::new();
        portable::write(value.as_ref().unwrap(), known, &mut on_the_wire);
        assert_eq!(*portable::read(&on_the_wire).unwrap().read(), *bytes);
    }
});
