//! What caches say to each other about a kind. Nothing here touches a socket or a clock.
//!
//! A request has its [`Question`] in a header, and a response its [`Summary`]. Both sides run the same
//! release, since that is part of the form's name. The body is a run of frames, and ends with an empty one:
//!
//! ```text
//! frame   length u32 | raw length u32 | count u32 | one role for each entry | a packed block
//! ```

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::{BufMut, Bytes};
use http::{HeaderMap, HeaderValue};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_history::{KnownBases, Revision};
use tidemark_kube::{Collection, decode};
use tidemark_kv::block::{self, Entry, take_counted, take_number};
use tidemark_kv::packed;
use tidemark_mirror::Record;
use tidemark_replica::{Provenance, Validity};
use xxhash_rust::xxh3::Xxh3;

const HEADER: &str = "tidemark-shown";
pub const LAST_FRAME: Bytes = Bytes::from_static(&[0; 4]);

/// A version or a tombstone that replaced nothing, or is part of a state.
const ALONE: u8 = 0;
/// A version that [stands in](tidemark_history::Event::has_stand_in) for the one that it replaced.
const STAND_IN: u8 = 1;
/// The version that the next entry replaced.
const REPLACED: u8 = 2;

/// A version or a tombstone, and the version that it replaced.
pub type Change = (Arc<Record>, Option<Arc<Record>>);

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    /// See [`super::form_name`].
    pub form: String,
    pub part: Part,
    /// See [`KnownBases`].
    pub known_bases: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Part {
    /// The changes up to `through`, or the newest of them that the cache has and that fit. Those after
    /// `wanted` are worth fetching, and those after `margin` worth sending.
    Past {
        margin: i64,
        wanted: i64,
        through: i64,
        max_bytes: usize,
    },
    /// The objects that are shown otherwise than they are stored, at a revision after the request.
    State,
}

impl Part {
    /// Any reader of a kind may ask, and what is fetched for it is served to all others. So a past is
    /// wanted only from a revision at which a client could resume, and not from before `defined_at`.
    pub fn checked(mut self, validity: &Validity, defined_at: Revision) -> anyhow::Result<Self> {
        if let Self::Past {
            wanted, through, ..
        } = &mut self
        {
            ensure!(*wanted >= 1, "no past begins after revision {wanted}");
            *wanted = (validity.check(Revision(*wanted).max(defined_at - 1)))
                .map_err(|why| anyhow!("revision {wanted} is refused: {}", why.explanation()))?
                .get()
                .0;
            ensure!(wanted < through, "the cache does not reach so far back");
        }
        Ok(self)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Summary {
    pub provenance: Provenance,
    /// That of a state, or the one after which a past begins.
    pub revision: i64,
    /// For a state, the [`digest`] of all its objects.
    pub digest: u64,
}

pub fn to_headers(message: &impl Serialize) -> HeaderMap {
    let json = serde_json::to_vec(message).expect("it is plain data");
    let value = HeaderValue::from_bytes(&json).expect("JSON escapes control characters");
    HeaderMap::from_iter([(http::HeaderName::from_static(HEADER), value)])
}

pub fn from_headers<T: DeserializeOwned>(headers: &HeaderMap) -> anyhow::Result<T> {
    let value = headers.get(HEADER);
    let value = value.with_context(|| format!("the header {HEADER} is missing"))?;
    serde_json::from_slice(value.as_bytes()).with_context(|| format!("cannot read {HEADER}"))
}

/// Tells whether two caches hold the same versions.
pub fn digest<'a>(records: impl Iterator<Item = &'a Arc<Record>>) -> u64 {
    let mut hasher = Xxh3::new();
    for record in records {
        hasher.update(&record.key.len().to_le_bytes());
        hasher.update(&record.key);
        hasher.update(&record.mod_revision.0.to_le_bytes());
    }
    hasher.digest()
}

fn entries_of((record, previous): &Change) -> impl Iterator<Item = (u8, &Record)> {
    let is_stand_in = (previous.as_ref()).is_some_and(|it| Arc::ptr_eq(it, record));
    let replaced = previous.as_deref().filter(|_| !is_stand_in);
    let role = if is_stand_in { STAND_IN } else { ALONE };
    (replaced.map(|it| (REPLACED, it)).into_iter()).chain([(role, &**record)])
}

/// What a change's values take unpacked.
pub fn bytes_of(change: &Change) -> usize {
    entries_of(change).map(|(_, it)| it.bytes()).sum()
}

/// Cuts `changes` into the runs that make one frame each.
pub fn cut(changes: &[Change]) -> Vec<Range<usize>> {
    let (mut runs, mut start, mut bytes) = (Vec::new(), 0, 0);
    for (position, change) in changes.iter().enumerate() {
        bytes += bytes_of(change);
        if bytes >= block::TARGET_BYTES || position + 1 == changes.len() {
            runs.push(start..position + 1);
            (start, bytes) = (position + 1, 0);
        }
    }
    runs
}

/// One frame, with its length.
pub fn encode(changes: &[Change], known: KnownBases) -> Bytes {
    // kube-apiserver shows no more of a version than this.
    let entry = |record| Entry {
        create_revision: 0,
        version: i64::from(!Record::is_tombstone(record)),
        lease: 0,
        ..Entry::from(record)
    };
    let entries = changes.iter().flat_map(entries_of);
    let (roles, entries): (Vec<u8>, Vec<Entry<'_>>) =
        entries.map(|(role, record)| (role, entry(record))).unzip();
    let (payload, raw_length) = packed::compress(&entries, known);
    let length = 8 + roles.len() + payload.len();
    let mut frame = Vec::with_capacity(4 + length);
    for number in [length, raw_length, roles.len()] {
        frame.put_u32_le(number as u32);
    }
    frame.extend(roles);
    frame.extend(payload);
    frame.into()
}

/// The changes of one frame, which comes without its length.
pub fn decode_frame(collection: &Collection, mut frame: &[u8]) -> anyhow::Result<Vec<Change>> {
    let raw_length = take_number(&mut frame)?;
    let roles = take_counted(&mut frame)?;
    let records = packed::read_compressed(frame, raw_length, |entry, value| {
        let tombstone = Record::tombstone(entry.key.into(), Revision(entry.mod_revision));
        if entry.version == 0 {
            return Arc::new(tombstone);
        }
        let note = Some(decode(collection, &value.read()));
        Arc::new(Record {
            value,
            note,
            create_revision: tombstone.mod_revision,
            version: 1,
            ..tombstone
        })
    })?;
    ensure!(records.len() == roles.len(), "a frame is miscounted");
    let (mut changes, mut replaced) = (Vec::with_capacity(records.len()), None);
    for (record, role) in records.into_iter().zip(roles) {
        let is_own = record.key.starts_with(collection.prefix.as_bytes());
        ensure!(is_own, "a key is of another kind");
        let is_live = !record.is_tombstone();
        let precedes =
            |old: &Arc<Record>| old.key == record.key && old.mod_revision <= record.mod_revision;
        match (*role, replaced.take()) {
            (REPLACED, None) if is_live => replaced = Some(record),
            (STAND_IN, None) if is_live => changes.push((record.clone(), Some(record))),
            (ALONE, None) if is_live => changes.push((record, None)),
            (ALONE, Some(old)) if precedes(&old) => changes.push((record, Some(old))),
            _ => bail!("a change does not fit what it replaced"),
        }
    }
    ensure!(replaced.is_none(), "a frame ends inside a change");
    Ok(changes)
}
