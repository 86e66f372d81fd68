//! Encodes a watch's events.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use prost::encoding::int32;
use tidemark_history::{KnownBases, Record, Revision, Value, portable};
use tidemark_kv::block::{self, Entry};
use tidemark_kv::protobuf::{
    field_len, key_value_field_len, put_field, put_key_value, put_key_value_head,
};
use tidemark_proto::etcdserverpb::WatchResponse;
use tidemark_proto::mvccpb::event::EventType;
use tidemark_proto::mvccpb::{Event, KeyValue};
use tonic::Status;

use crate::grpc::{self, ResponseWriter};

/// About how much one watch may send before the next has its turn, and the size of the pieces in
/// which the stream is written. A stalled stream holds five of these, or more if a single revision
/// is larger.
pub const CHUNK_BYTES: usize = 64 << 10;
/// Where etcd cuts a response for a client that accepts fragments.
const FRAGMENT_BYTES: usize = 2 << 20;
/// The sizes of the responses that are compressed. A smaller one is sent at once. A larger one
/// means heavy writing or a backlog, and then the network is the bottleneck. Compressing needs the
/// whole message in memory, so a huge one is left alone.
const COMPRESSED_BYTES: Range<usize> = 32 << 10..1 << 20;

/// A shared response of this size shows that writes come quickly. It is compressed, because that is
/// done once for all its readers.
pub const BUSY_BYTES: usize = 8 << 10;

/// `WatchResponse.events`, and the fields of `Event`.
const EVENTS: u32 = 11;
const TYPE: u32 = 1;
const KV: u32 = 2;
const PREV_KV: u32 = 3;

/// An event on its way out. It keeps its own records alive, and nothing else of the history.
pub enum Change<N> {
    Local {
        record: Arc<Record<N>>,
        previous: Option<Arc<Record<N>>>,
    },
    /// One that came from upstream, or whose values have been made portable.
    Relayed(Box<Event>),
}

impl<N> Change<N> {
    fn entries(&self) -> (Entry<'_>, Option<Entry<'_>>) {
        match self {
            Self::Local { record, previous } => {
                (Entry::from(&**record), previous.as_deref().map(Entry::from))
            }
            Self::Relayed(event) => {
                let current = event
                    .kv
                    .as_ref()
                    .expect("the relay checks that an event has a key");
                (current.into(), event.prev_kv.as_ref().map(Entry::from))
            }
        }
    }

    pub fn revision(&self) -> Revision {
        Revision(self.entries().0.mod_revision)
    }

    /// The length of the encoded `Event`.
    pub fn encoded_len(&self) -> usize {
        let (current, previous) = self.entries();
        let kind = if current.version == 0 {
            int32::encoded_len(TYPE, &EventType::Delete.into())
        } else {
            0
        };
        kind + key_value_field_len(&current) + previous.as_ref().map_or(0, key_value_field_len)
    }

    /// Begins the `Event`, and returns the fields that it still lacks.
    fn begin(&self, out: &mut Vec<u8>) -> impl Iterator<Item = (u32, Entry<'_>)> + use<'_, N> {
        let (current, previous) = self.entries();
        put_field(out, EVENTS, self.encoded_len());
        if current.version == 0 {
            int32::encode(TYPE, &EventType::Delete.into(), out);
        }
        std::iter::once((KV, current)).chain(previous.map(|previous| (PREV_KV, previous)))
    }

    fn encode(&self, out: &mut Vec<u8>) {
        for (tag, entry) in self.begin(out) {
            put_key_value(out, tag, &entry);
        }
    }

    async fn send(&self, writer: &mut ResponseWriter) -> Result<(), Status> {
        for (tag, entry) in self.begin(&mut writer.buffer) {
            put_key_value_head(&mut writer.buffer, tag, &entry);
            writer.put_value(entry.value).await?;
        }
        writer.flush_if_full().await
    }
}

/// Gives the values of `changes` the form in which they are held, and says so in `response`. It leaves
/// them alone if they are all short, or too many to be copied at once.
pub fn make_portable<N>(
    response: &mut WatchResponse,
    changes: &mut [Change<N>],
    known: KnownBases,
) {
    let is_long = |change: &Change<N>| match change {
        Change::Local { record, .. } => record.value.len() >= Value::MIN_PACKED_BYTES,
        Change::Relayed(_) => false,
    };
    if !changes.iter().any(is_long) || whole_length(response, changes).is_none() {
        return;
    }
    response.portable_values = true;
    let portable_form = |value: &Value| {
        let mut bytes = Vec::with_capacity(16 + value.held_len());
        portable::write(value, known, &mut bytes);
        Bytes::from(bytes)
    };
    let key_value = |record: &Record<N>| KeyValue {
        key: Bytes::copy_from_slice(&record.key),
        create_revision: record.create_revision.0,
        mod_revision: record.mod_revision.0,
        version: record.version,
        value: portable_form(&record.value),
        lease: record.lease,
    };
    for change in changes {
        let Change::Local { record, previous } = change else {
            unreachable!("a watch has one source");
        };
        *change = Change::Relayed(Box::new(Event {
            kv: Some(key_value(record)),
            prev_kv: previous.as_deref().map(key_value),
            ..Event::default()
        }));
    }
}

/// Sends `changes` in `response`: one message, or a run of fragments if the watch allows them.
pub async fn send<N>(
    writer: &mut ResponseWriter,
    mut response: WatchResponse,
    mut changes: &[Change<N>],
    fragment: bool,
    may_compress: bool,
) -> Result<(), Status> {
    let max_bytes = if fragment { FRAGMENT_BYTES } else { usize::MAX };
    while !changes.is_empty() {
        let (mut count, mut length) = (0, 0);
        for change in changes {
            let longer = length + field_len(change.encoded_len());
            if count > 0 && longer > max_bytes {
                break;
            }
            (count, length) = (count + 1, longer);
        }
        let (now, later) = changes.split_at(count);
        response.fragment = !later.is_empty();
        length += response.encoded_len();
        changes = later;
        if may_compress && COMPRESSED_BYTES.contains(&length) {
            let frame = block::compress(&encode(&response, now, length));
            grpc::put_compressed(&mut writer.buffer, &frame);
            drop(frame);
            writer.flush_if_full().await?;
            continue;
        }
        writer
            .buffer
            .reserve(grpc::PREFIX_BYTES + length.min(2 * CHUNK_BYTES));
        grpc::put_prefix(&mut writer.buffer, length)?;
        response.encode_raw(&mut writer.buffer);
        for change in now {
            change.send(writer).await?;
        }
    }
    Ok(())
}

/// The length of `response` with `changes` in it, if that is short enough to be held whole.
pub fn whole_length<N>(response: &WatchResponse, changes: &[Change<N>]) -> Option<usize> {
    changes
        .iter()
        .try_fold(response.encoded_len(), |length, change| {
            Some(length + field_len(change.encoded_len())).filter(|&sum| sum < COMPRESSED_BYTES.end)
        })
}

/// `response` with `changes` in it, framed for many clients that all accept zstd.
pub fn frame_for_many<N>(response: &WatchResponse, changes: &[Change<N>]) -> Bytes {
    let lengths = changes.iter().map(|it| field_len(it.encoded_len()));
    let length = response.encoded_len() + lengths.sum::<usize>();
    let (message, mut framed) = (encode(response, changes, length), Vec::new());
    if length >= BUSY_BYTES {
        grpc::put_compressed(&mut framed, &block::compress(&message));
    } else {
        grpc::put_prefix(&mut framed, length).expect("it is short");
        framed.extend_from_slice(&message);
    }
    framed.into()
}

fn encode<N>(response: &WatchResponse, changes: &[Change<N>], length: usize) -> Vec<u8> {
    let mut message = Vec::with_capacity(length);
    response.encode_raw(&mut message);
    changes
        .iter()
        .for_each(|change| change.encode(&mut message));
    assert_eq!(message.len(), length, "a response was measured wrongly");
    message
}
