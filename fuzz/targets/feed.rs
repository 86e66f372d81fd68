//! Packed values cross a feed unchanged, although their receiver gets only the used parts of their bases.
#![no_main]

use tidemark_history::{Base, portable};
use tidemark_kv::revealed::{ReceivedBases, SentBases, UsedParts};

#[derive(Debug, arbitrary::Arbitrary)]
enum Piece<'a> {
    OfBase { start: u16, length: u8 },
    New(&'a [u8]),
}

#[derive(Debug, arbitrary::Arbitrary)]
struct Write<'a> {
    has_second_base: bool,
    pieces: Vec<Piece<'a>>,
}

libfuzzer_sys::fuzz_target!(|input: ([&[u8]; 2], Vec<Write>)| {
    let bases = input.0.map(Base::new);
    let (mut sent, mut received) = (SentBases::default(), ReceivedBases::default());
    for Write {
        has_second_base,
        pieces,
    } in input.1
    {
        let base = &bases[usize::from(has_second_base)];
        let mut bytes = Vec::new();
        for piece in pieces {
            match piece {
                Piece::OfBase { start, length } => bytes.extend(
                    base.text()
                        .iter()
                        .cycle()
                        .skip(start.into())
                        .take(length.into()),
                ),
                Piece::New(new) => bytes.extend(new),
            }
        }
        _ = received.read(&bytes).map(|it| it.to_bytes());
        // Shorter values are not packed.
        bytes.resize(bytes.len().max(1024), b' ');

        let value = portable::read(&portable::make(&bytes, b"outline", Some(base)), |_| {
            Some(base)
        });
        let mut used = UsedParts::default();
        let on_the_wire = used.write(&value.unwrap());
        sent.reveal(&used)
            .into_iter()
            .for_each(|it| received.learn(it));
        assert_eq!(*received.read(&on_the_wire).unwrap().read(), *bytes);
    }
});
