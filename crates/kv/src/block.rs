//! Packs many records into one buffer that can be read back without copying.
//!
//! A block is a run of entries, each a fixed little-endian head and then its bytes:
//!
//! ```text
//! key length u32 | value length u32 | create revision i64 | mod revision i64
//! version i64 | lease i64 | key | value
//! ```
//!
//! The layout carries no version or checksum. Whatever holds a block supplies them: the package
//! name `tidemark.v1` on the network, the file header on disk.

use std::cell::RefCell;

use tidemark_history::{Record, Revision, Value, ValueRef};
use tidemark_proto::mvccpb::KeyValue;
use tidemark_proto::tidemark::v1::Block;
use zstd::bulk::{Compressor, Decompressor};

/// Close a block once it holds this much: enough for zstd to find the repeats between objects,
/// and little enough to stay in a core's cache while it does.
pub const TARGET_BYTES: usize = 512 << 10;

/// The most that a block may claim to unpack to. Far above the target plus the largest record.
pub const MAX_BYTES: usize = 64 << 20;

const HEAD_BYTES: usize = 40;
const ZSTD_LEVEL: i32 = 1;
/// Half again as quick, for a seventh more bytes of pods. See journal/joins.md.
const QUICK_ZSTD_LEVEL: i32 = -3;

/// One version of one key, borrowed from a block or about to be written to one.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Entry<'a> {
    /// The key.
    pub key: &'a [u8],
    /// The value; empty in a tombstone.
    pub value: ValueRef<'a>,
    /// The revision that created the key.
    pub create_revision: i64,
    /// The revision that wrote this version.
    pub mod_revision: i64,
    /// Counts from 1 at creation. Zero marks a tombstone.
    pub version: i64,
    /// The attached lease, or 0.
    pub lease: i64,
}

/// Why a block cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum Malformed {
    /// An entry runs past the end of the block.
    #[error("a block ends inside an entry")]
    Truncated,
    /// The block does not unpack to the length it claims, or claims too much.
    #[error("a block does not hold the {0} bytes it claims")]
    WrongLength(usize),
    /// A packed value has an unknown form, or does not unpack to its length.
    #[error("a block holds a value that cannot be unpacked")]
    Packing,
    /// A value is packed against a base.
    #[error(
        "the server runs 0.6.0, whose values this release cannot unpack; upgrade it to 0.7.0 or later"
    )]
    OldRelease,
    /// A message of the slice stream lacks a part, or has records that nothing accounts for.
    #[error("a message does not hold what it announces")]
    Miscounted,
    /// The payload is not a zstd frame that fits the claimed length.
    #[error("a block cannot be decompressed: {0}")]
    Compression(#[from] std::io::Error),
}

impl<'a, N> From<&'a Record<N>> for Entry<'a> {
    fn from(record: &'a Record<N>) -> Self {
        Self {
            key: &record.key,
            value: ValueRef::Value(&record.value),
            create_revision: record.create_revision.0,
            mod_revision: record.mod_revision.0,
            version: record.version,
            lease: record.lease,
        }
    }
}

/// etcd leaves the version of a deleted key at zero, which is what marks a tombstone here too.
impl<'a> From<&'a KeyValue> for Entry<'a> {
    fn from(kv: &'a KeyValue) -> Self {
        let KeyValue {
            ref key,
            ref value,
            create_revision,
            mod_revision,
            version,
            lease,
        } = *kv;
        Self {
            key,
            value: ValueRef::Slice(value),
            create_revision,
            mod_revision,
            version,
            lease,
        }
    }
}

impl Entry<'_> {
    /// Copies this entry out of its block.
    pub fn to_record<N>(&self, note: N) -> Record<N> {
        self.to_record_with(Value::from(&*self.value.read()), note)
    }

    /// The same, given a copy of the value.
    pub fn to_record_with<N>(&self, value: Value, note: N) -> Record<N> {
        Record {
            key: self.key.into(),
            value,
            create_revision: Revision(self.create_revision),
            mod_revision: Revision(self.mod_revision),
            version: self.version,
            lease: self.lease,
            note,
        }
    }

    /// How many bytes it adds to a block, [its note](crate::replaced) included.
    pub fn encoded_len(&self) -> usize {
        let replaced = self.value.replaced().map_or(0, <[u8]>::len);
        HEAD_BYTES + self.key.len() + self.value.len() + replaced
    }

    /// Appends this entry to a block.
    pub fn encode(&self, block: &mut Vec<u8>) {
        block.reserve(self.encoded_len());
        self.encode_with(block, |block| self.value.append_to(block));
    }

    /// The same, with whatever `put_value` appends in place of the value.
    pub fn encode_with(&self, block: &mut Vec<u8>, put_value: impl FnOnce(&mut Vec<u8>)) {
        let length = |length| {
            u32::try_from(length)
                .expect("requests are far below 4 GiB")
                .to_le_bytes()
        };
        block.extend(length(self.key.len()));
        let value_length_at = block.len();
        block.extend(length(0));
        for number in [
            self.create_revision,
            self.mod_revision,
            self.version,
            self.lease,
        ] {
            block.extend(number.to_le_bytes());
        }
        block.extend_from_slice(self.key);
        let start = block.len();
        put_value(block);
        let value_length = length(block.len() - start);
        block[value_length_at..][..value_length.len()].copy_from_slice(&value_length);
    }
}

/// Reads an uncompressed block's entries in order. Ends after the first error.
pub fn entries(mut block: &[u8]) -> impl Iterator<Item = Result<Entry<'_>, Malformed>> {
    std::iter::from_fn(move || {
        if block.is_empty() {
            return None;
        }
        let entry = take_entry(&mut block);
        if entry.is_none() {
            block = &[];
        }
        Some(entry.ok_or(Malformed::Truncated))
    })
}

fn take_entry<'a>(block: &mut &'a [u8]) -> Option<Entry<'a>> {
    let key_length = u32::from_le_bytes(take_array(block)?) as usize;
    let value_length = u32::from_le_bytes(take_array(block)?) as usize;
    Some(Entry {
        create_revision: i64::from_le_bytes(take_array(block)?),
        mod_revision: i64::from_le_bytes(take_array(block)?),
        version: i64::from_le_bytes(take_array(block)?),
        lease: i64::from_le_bytes(take_array(block)?),
        key: block.split_off(..key_length)?,
        value: ValueRef::Slice(block.split_off(..value_length)?),
    })
}

pub(crate) fn take_array<const N: usize>(block: &mut &[u8]) -> Option<[u8; N]> {
    block.split_off(..N)?.try_into().ok()
}

/// Takes a little-endian `u32`.
pub fn take_number(bytes: &mut &[u8]) -> Result<usize, Malformed> {
    let number = take_array(bytes).ok_or(Malformed::Truncated)?;
    Ok(u32::from_le_bytes(number) as usize)
}

/// Takes such a number, and then that many bytes.
pub fn take_counted<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let length = take_number(bytes)?;
    bytes.split_off(..length).ok_or(Malformed::Truncated)
}

thread_local! {
    // Setting up a context costs about as much as using it once, so each thread keeps its own.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Compresses a block into one zstd frame.
pub fn compress(block: &[u8]) -> Vec<u8> {
    compress_at(ZSTD_LEVEL, block)
}

/// The same, for a block that somebody is waiting for.
pub(crate) fn compress_quickly(block: &[u8]) -> Vec<u8> {
    compress_at(QUICK_ZSTD_LEVEL, block)
}

fn compress_at(level: i32, block: &[u8]) -> Vec<u8> {
    let mut frame = COMPRESSOR
        .with_borrow_mut(|compressor| {
            compressor.set_compression_level(level)?;
            compressor.compress(block)
        })
        .expect("the buffer is sized for the worst case");
    frame.shrink_to_fit();
    frame
}

/// Replaces the contents of `block` with the `raw_length` bytes that `frame` holds.
pub fn decompress(frame: &[u8], raw_length: usize, block: &mut Vec<u8>) -> Result<(), Malformed> {
    if raw_length > MAX_BYTES {
        return Err(Malformed::WrongLength(raw_length));
    }
    block.clear();
    block.reserve(raw_length);
    let length = DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(frame, block))?;
    if length == raw_length {
        Ok(())
    } else {
        Err(Malformed::WrongLength(raw_length))
    }
}

/// The uncompressed payload of a block received from `Scan`, ready for [`crate::packed::read`].
pub fn unpack(block: &Block) -> Result<Vec<u8>, Malformed> {
    let mut raw = Vec::new();
    decompress(&block.payload, block.raw_length as usize, &mut raw)?;
    Ok(raw)
}
