//! How the commands of one entry are packed.
//!
//! The member that proposes them compresses large ones once, and they stay so on every link, on every
//! disk and in memory until they are applied.

use std::cell::RefCell;

use bytes::Bytes;
use prost::Message;
use zstd::bulk::{Compressor, Decompressor};

use crate::wire::Commands;

/// For each command. Smaller ones are short or packed already, and shrink too little for the time that
/// Raft's thread and every applier would spend on them.
const COMPRESS_FROM_BYTES: usize = 8 << 10;
const LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(LEVEL).expect("a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn pack(commands: Vec<Bytes>) -> Bytes {
    let count = commands.len() as u32;
    let plain = Commands {
        commands,
        ..Commands::default()
    }
    .encode_to_vec();
    if plain.len() <= COMPRESS_FROM_BYTES * count as usize {
        return plain.into();
    }
    let compressed = COMPRESSOR
        .with_borrow_mut(|zstd| zstd.compress(&plain))
        .expect("the output has room");
    if compressed.len() > plain.len() / 8 * 7 {
        return plain.into();
    }
    let packed = Commands {
        compressed: compressed.into(),
        plain_length: plain.len() as u32,
        count,
        ..Commands::default()
    };
    packed.encode_to_vec().into()
}

/// Panics on anything that [`pack`] did not make: entries come only from members, behind checksums.
pub fn unpack(data: Bytes) -> Vec<Bytes> {
    let Commands {
        commands,
        compressed,
        plain_length,
        ..
    } = decode(data);
    if compressed.is_empty() {
        return commands;
    }
    let plain =
        DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&compressed, plain_length as usize));
    decode(plain.expect("members log valid commands").into()).commands
}

pub fn unpacked_bytes(data: Bytes) -> usize {
    data.len().max(decode(data).plain_length as usize)
}

/// At least one.
pub fn count(data: Bytes) -> usize {
    let packed = decode(data);
    packed.commands.len().max(packed.count as usize).max(1)
}

fn decode(data: Bytes) -> Commands {
    Commands::decode(data).expect("members log valid commands")
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn commands_survive_packing_and_repetitive_ones_shrink(
            parts in vec((vec(any::<u8>(), 0..3_000), 1..12_usize), 0..5),
        ) {
            let commands: Vec<Bytes> = parts.iter().map(|(part, times)| part.repeat(*times).into()).collect();
            prop_assert_eq!(unpack(pack(commands.clone())), commands);
            prop_assert!(pack(vec![vec![7; 10_000].into()]).len() < 100);
        }
    }
}
