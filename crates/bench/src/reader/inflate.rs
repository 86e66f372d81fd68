//! Decompresses a gzip body as it arrives.

use sirocco::Format;
use sirocco::inflate::Decoder;

use super::Outcome;
use super::parse::malformed;

/// How far back gzip can refer.
pub const HISTORY_BYTES: usize = 32 << 10;

pub struct Inflater {
    decoder: Box<Decoder>,
    buffer: Vec<u8>,
}

impl Inflater {
    /// Hands out about `piece_bytes` at a time.
    pub fn new(piece_bytes: usize) -> Self {
        Self {
            decoder: Box::new(Decoder::new(Format::Gzip)),
            buffer: vec![0; HISTORY_BYTES + piece_bytes],
        }
    }

    /// kube-apiserver may send one member after another.
    pub fn feed(
        &mut self,
        mut input: &[u8],
        mut consume: impl FnMut(&[u8]) -> Outcome<()>,
    ) -> Outcome<()> {
        loop {
            let progress = self
                .decoder
                .decompress(input, &mut self.buffer, false)
                .map_err(|error| malformed("bad gzip", error.to_string().as_bytes()))?;
            input = &input[progress.consumed..];
            consume(progress.output)?;
            if progress.full {
                self.decoder.make_room(&mut self.buffer);
            } else if input.is_empty() {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use flate2::Compression;
    use flate2::write::GzEncoder;

    use super::*;
    use crate::observation::Interruption;

    fn text() -> Vec<u8> {
        (0..30_000)
            .flat_map(|number| format!("line {number}\n").into_bytes())
            .collect()
    }

    fn encoder(level: u32, text: &[u8]) -> GzEncoder<Vec<u8>> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::new(level));
        encoder.write_all(text).unwrap();
        encoder
    }

    fn inflate(body: &[u8], chunk: usize) -> Outcome<Vec<u8>> {
        let (mut inflater, mut whole) = (Inflater::new(1000), Vec::new());
        for chunk in body.chunks(chunk) {
            inflater.feed(chunk, |piece| {
                Ok(()).inspect(|()| whole.extend_from_slice(piece))
            })?;
        }
        Ok(whole)
    }

    #[test]
    fn whole_members_and_whatever_was_flushed_come_out_however_they_are_cut() {
        let text = text();
        for level in [0, 2] {
            let mut open = encoder(level, &text);
            open.flush().unwrap();
            let body = [&encoder(level, &text).finish().unwrap()[..], open.get_ref()].concat();
            for chunk in [1, 7, 1000, usize::MAX] {
                assert!(
                    inflate(&body, chunk) == Ok(text.repeat(2)),
                    "{level} {chunk}"
                );
            }
        }
    }

    #[test]
    fn a_wrong_checksum_or_length_is_malformed() {
        for from_end in [8, 4] {
            let mut body = encoder(2, &text()).finish().unwrap();
            let position = body.len() - from_end;
            body[position] ^= 1;
            assert!(matches!(
                inflate(&body, 1000),
                Err(Interruption::Malformed(_))
            ));
        }
    }
}
