use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;

use super::*;
use crate::objects::{Catalog, Collection, KeyId, Object, Placement};
use crate::observation::Interruption;
use crate::workload::Encoding;

fn pods() -> Collection {
    let workload = crate::workload::load("tidewater", &[], 0.01).unwrap();
    Catalog::new(&workload, 1).collections.remove(0)
}

fn event(key: KeyId) -> Vec<u8> {
    let object = Object::new(&pods(), 1, key, Placement::default(), 0).encode(Encoding::Json);
    [br#"{"type":"ADDED","object":"#, &object[..], b"}\n"].concat()
}

/// One member, with a flush after each piece. Later pieces refer back to earlier ones.
fn member(level: u32, pieces: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::new(level));
    for piece in pieces {
        encoder.write_all(piece.as_ref()).unwrap();
        encoder.flush().unwrap();
    }
    encoder.finish().unwrap()
}

fn read(body: &[u8], chunk: usize) -> Outcome<Vec<Item>> {
    let (mut reader, mut items) = (BlockReader::new(0), Vec::new());
    let mut parser = WatchParser::new(&pods(), Encoding::Json);
    for chunk in body.chunks(chunk) {
        reader.feed(chunk, &mut parser, &mut items)?;
    }
    reader.finish(&mut parser, &mut items).map(|()| items)
}

fn parsed(text: &[u8]) -> Outcome<Vec<Item>> {
    let mut items = Vec::new();
    let mut parser = WatchParser::new(&pods(), Encoding::Json);
    parser.feed(text, &mut items).map(|()| items)
}

#[test]
fn new_and_remembered_blocks_give_the_events_of_the_plain_text() {
    let mut events: Vec<_> = (0..300).map(event).collect();
    // At level 0 this looks like a flush.
    events[7].splice(1000..1000, FLUSH);
    let text = events.concat();
    for level in [0, 6] {
        for body in [
            member(level, &events),
            member(level, text.chunks(3000)),
            member(level, [&text]),
            [member(level, &events[..9]), member(level, &events[9..])].concat(),
        ] {
            for chunk in [3, 1000, usize::MAX] {
                assert!(read(&body, chunk) == parsed(&text), "{level} {chunk}");
            }
        }
    }
    assert!(MEMORY.with_borrow(|memory| memory.young.len()) >= events.len());
}

#[test]
fn the_same_bytes_after_another_history_are_other_events() {
    for between in [0, 1] {
        // The last block only says "that event again".
        let bodies = [b"Running", b"Pending"].map(|phase| {
            let mut again = event(1);
            let at = memchr::memmem::find(&again, b"Running").unwrap();
            again[at..at + 7].copy_from_slice(phase);
            let mut pieces = vec![again.clone(), again];
            pieces.splice(1..1, vec![event(50); between]);
            (member(9, &pieces), pieces.concat())
        });
        for (body, text) in bodies {
            assert!(read(&body, 1000) == parsed(&text));
        }
    }
}

#[test]
fn no_changed_byte_passes_for_the_remembered_block() {
    let honest = member(6, [event(1), event(2)]);
    let expected = read(&honest, 1000);
    assert_eq!(expected.as_ref().map(Vec::len), Ok(2));
    for position in HEADER_BYTES..honest.len() {
        let mut altered = honest.clone();
        altered[position] ^= 1;
        let mut inflated = Vec::new();
        let plain = std::io::copy(
            &mut flate2::read::GzDecoder::new(&altered[..]),
            &mut inflated,
        );
        // A bit of padding means nothing, and damage after the last event may look like a cut.
        let harmless = plain.is_ok() || inflated == [event(1), event(2)].concat();
        assert!(harmless || read(&altered, 1000) != expected, "{position}");
    }
    let mut wrong_checksum = honest;
    *wrong_checksum.iter_mut().nth_back(6).unwrap() ^= 1;
    assert!(matches!(
        read(&wrong_checksum, 1000),
        Err(Interruption::Malformed(_))
    ));
}
