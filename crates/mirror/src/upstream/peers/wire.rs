//! The forms in which keys and events travel between caches.

use std::sync::Arc;

use anyhow::{Context, ensure};
use tidemark_history::{KeyRange, KnownBases, Revision, Value, ValueRef};
use tidemark_kube::Catalog;
use tidemark_kv::block::{Entry, Malformed, TARGET_BYTES};
use tidemark_kv::packed::{Frame, read_compressed};
use tidemark_proto::tidemark::v1::{self as sent, KeySpan, Records};

use crate::index::{Record, admit_as};
use crate::upstream::refill::Piece;

/// One of the calls of `Sharing`.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Follow,
    Scan,
    Changes,
}

pub fn span_of(keys: &KeyRange) -> KeySpan {
    KeySpan {
        start: keys.start.clone(),
        end: keys.end.clone(),
    }
}

/// The bounds are copied, since a decoded message shares its connection's buffer.
pub fn range_of(span: &KeySpan) -> KeyRange {
    KeyRange {
        start: span.start.to_vec().into(),
        end: span.end.as_ref().map(|end| end.to_vec().into()),
    }
}

/// Makes a block of the next `items`. The versions of one stay together. A value is packed
/// first, which its holder would soon do anyway, and which spares every taker that work.
///
/// With the catalog that they were `decoded_under`, they bring their outlines, and no taker has to decode them.
/// That is only for what has just come from etcd, since no check would find a fault in an outline.
pub fn next_block<'a, T, V: IntoIterator<Item = &'a Arc<Record>>>(
    items: &mut impl Iterator<Item = T>,
    versions_of: impl Fn(T) -> V,
    known: KnownBases,
    decoded_under: Option<&Catalog>,
) -> Records {
    let (mut records, mut length) = (Vec::new(), 0);
    while length < TARGET_BYTES
        && let Some(item) = items.next()
    {
        for record in versions_of(item) {
            record.value.pack();
            length += Entry::from(&**record).encoded_len();
            records.push((
                record,
                decoded_under.and_then(|it| outlined_value(it, record)),
            ));
        }
    }
    let entries = Vec::from_iter(records.iter().map(|(record, outlined)| Entry {
        value: ValueRef::Value(outlined.as_ref().unwrap_or(&record.value)),
        ..Entry::from(&***record)
    }));
    let frame = Frame::new(&entries, known);
    Records {
        count: entries.len() as u32,
        raw_length: frame.raw_length as u32,
        payload: frame.payload,
    }
}

fn outlined_value(catalog: &Catalog, record: &Record) -> Option<Value> {
    let outline = (record.note.as_ref()?).outline(catalog.collection_of(&record.key)?);
    let value = record.value.clone();
    value.set_outline(&outline);
    Some(value)
}

/// Cuts all `records` of `keys` into at least one piece of a block each.
pub fn pieces<'a>(
    keys: &KeyRange,
    revision: Revision,
    records: impl Iterator<Item = &'a Arc<Record>>,
    known: KnownBases,
    decoded_under: Option<&Catalog>,
) -> impl Iterator<Item = sent::Piece> {
    let (mut records, mut rest) = (records.peekable(), Some(keys.clone()));
    std::iter::from_fn(move || {
        let mut keys = rest.take()?;
        let block = next_block(&mut records, |it| [it], known, decoded_under);
        rest = records.peek().map(|next| KeyRange {
            start: next.key.to_vec().into(),
            end: keys.end.replace(next.key.to_vec().into()),
        });
        Some(sent::Piece {
            keys: Some(span_of(&keys)),
            revision: revision.0,
            records: Some(block),
        })
    })
}

pub fn read_records(catalog: &Catalog, block: &Records) -> anyhow::Result<Vec<Arc<Record>>> {
    let admit = |entry: Entry<'_>, value| admit_as(catalog, entry, value);
    let records = read_compressed(&block.payload, block.raw_length as usize, admit)?;
    ensure!(records.len() == block.count as usize, Malformed::Miscounted);
    Ok(records)
}

pub fn read_piece(catalog: &Catalog, piece: &sent::Piece) -> anyhow::Result<Piece> {
    let (keys, block) =
        (piece.keys.as_ref().zip(piece.records.as_ref())).context(Malformed::Miscounted)?;
    let (revision, records) = (Revision(piece.revision), read_records(catalog, block)?);
    ensure!(
        (records.iter()).all(|it| !it.is_tombstone() && it.mod_revision <= revision),
        "it sent a version that did not exist at revision {revision}"
    );
    Ok(Piece {
        keys: range_of(keys),
        revision,
        records,
    })
}
