//! The calls that take a reading of etcd, and that write the note.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_kube::own_keys::RESTORE_NOTE;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::request_op::Request::{RequestPut, RequestRange};
use tidemark_proto::etcdserverpb::response_op::Response::ResponseRange;
use tidemark_proto::etcdserverpb::{
    Compare, PutRequest, RangeRequest, RangeResponse, RequestOp, ResponseHeader, StatusRequest,
    TxnRequest,
};
use tidemark_proto::mvccpb::KeyValue;
use tonic::Code;
use tonic::transport::Channel;
use xxhash_rust::xxh3::xxh3_64;

use super::reading::{Mark, Note, Reading};

/// Where the note lies. A restore concerns every prefix, so all caches of one etcd share it.
pub const NOTE_KEY: Bytes = Bytes::from_static(RESTORE_NOTE.as_bytes());

/// The fields of the note that only witnesses use. Caches of 0.7.0 drop them when they write it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stamp {
    /// Every note copies it from the one before, so it tells this etcd from one that was founded anew.
    pub root: Option<u64>,
    /// It is random, so no other history has the same write.
    pub id: Option<u64>,
}

/// What lies under [`NOTE_KEY`].
#[derive(Clone)]
pub struct StoredNote {
    pub version: Option<KeyValue>,
    /// A damaged note says as little as a missing one, and is replaced in the same way.
    pub note: Option<Note>,
    pub stamp: Stamp,
}

impl StoredNote {
    pub fn of(version: Option<KeyValue>) -> Self {
        let value = version.as_ref().map_or(&[][..], |it| &it.value);
        Self {
            note: serde_json::from_slice(value).ok(),
            stamp: serde_json::from_slice(value).unwrap_or_default(),
            version,
        }
    }

    /// A note without a root is its own, so that a disk from before the caches' upgrade is recognized too.
    pub fn root(&self) -> Option<u64> {
        let own = || Some(xxh3_64(&self.version.as_ref()?.value));
        self.stamp.root.or_else(own)
    }
}

/// Takes a reading. `last_read` gives the revision of a linearizable read. A caller who may not read
/// the note finds none, and reads `readable_key` instead.
pub async fn read(
    channel: &Channel,
    readable_key: Bytes,
    last_read: impl Future<Output = anyhow::Result<ResponseHeader>>,
) -> anyhow::Result<(Reading, StoredNote)> {
    let found = match get(channel, NOTE_KEY, 0).await {
        Err(refusal) if refusal.code() == Code::PermissionDenied => {
            get(channel, readable_key, 0).await
        }
        outcome => outcome,
    }?;
    let mut client = MaintenanceClient::new(channel.clone());
    let status = client.status(StatusRequest {}).await?.into_inner();
    let [first, at_status] = [found.header, status.header].map(Option::unwrap_or_default);
    let last = last_read.await?;
    // A cache in between may turn to another member, whose index can lag. It has no id of its own.
    ensure!(
        [first.cluster_id, last.cluster_id] == [at_status.cluster_id; 2]
            && [0, at_status.member_id].contains(&first.member_id)
            && [first.revision, at_status.revision, last.revision].is_sorted(),
        "its answers have come from different members"
    );
    let stored = StoredNote::of(found.kvs.into_iter().find(|it| it.key == NOTE_KEY));
    let reading = Reading {
        note: stored.note,
        revision: at_status.revision,
        mark: Mark {
            cluster_id: at_status.cluster_id,
            raft_index: status.raft_index.try_into()?,
            revision: last.revision,
        },
        term: status.raft_term,
        ..Reading::default()
    };
    Ok((reading, stored))
}

/// Reads one key linearizably. Revision zero is the newest.
pub async fn get(channel: &Channel, key: Bytes, revision: i64) -> tonic::Result<RangeResponse> {
    let request = RangeRequest {
        key,
        revision,
        ..RangeRequest::default()
    };
    let found = KvClient::new(channel.clone()).range(request).await?;
    Ok(found.into_inner())
}

/// Takes a reading on a connection that carries no probes.
pub async fn read_alone(channel: &Channel) -> anyhow::Result<(Reading, StoredNote)> {
    let last_read = async { Ok(get(channel, NOTE_KEY, 0).await?.header.unwrap_or_default()) };
    let reading = read(channel, NOTE_KEY, last_read).await;
    reading.context("cannot read etcd's status and its note")
}

pub fn is_unchanged(key: Bytes, mod_revision: i64) -> Compare {
    Compare {
        key,
        target: CompareTarget::Mod.into(),
        result: CompareResult::Equal.into(),
        target_union: Some(TargetUnion::ModRevision(mod_revision)),
        ..Compare::default()
    }
}

/// Writes `note`, unless somebody has written another since `replaced`. Says whether it did, and what
/// etcd holds now.
pub async fn write(
    channel: &Channel,
    (note, stamp): (Note, Stamp),
    replaced: &StoredNote,
) -> tonic::Result<(bool, StoredNote)> {
    #[derive(Serialize)]
    struct Whole {
        #[serde(flatten)]
        note: Note,
        #[serde(flatten)]
        stamp: Stamp,
    }
    let value = serde_json::to_vec(&Whole { note, stamp }).expect("it is plain data");
    let replaced = replaced.version.as_ref().map_or(0, |it| it.mod_revision);
    let put = RequestPut(PutRequest {
        key: NOTE_KEY,
        value: value.into(),
        ..PutRequest::default()
    });
    let get = RequestRange(RangeRequest {
        key: NOTE_KEY,
        ..RangeRequest::default()
    });
    let [put, get] = [put, get].map(|it| RequestOp { request: Some(it) });
    let request = TxnRequest {
        compare: vec![is_unchanged(NOTE_KEY, replaced)],
        success: vec![put, get.clone()],
        failure: vec![get],
    };
    let mut client = KvClient::new(channel.clone());
    let outcome = client.txn(request).await?.into_inner();
    let stored = (outcome.responses.into_iter()).find_map(|it| match it.response {
        Some(ResponseRange(mut found)) => found.kvs.pop(),
        _ => None,
    });
    Ok((outcome.succeeded, StoredNote::of(stored)))
}

/// Says whether it has written `note` in the place of `replaced`.
pub async fn write_acceptance(
    channel: &Channel,
    note: Note,
    replaced: &StoredNote,
) -> anyhow::Result<bool> {
    let (root, id) = (replaced.root(), None);
    let writing = write(channel, (note, Stamp { root, id }), replaced).await;
    let (is_written, _) =
        writing.with_context(|| format!("cannot write the key {}", NOTE_KEY.escape_ascii()))?;
    Ok(is_written)
}

/// Tells all caches of the etcd at `channel` that no client holds a revision of a lost history.
/// Returns the revision that etcd was at.
pub async fn accept_restore(channel: &Channel, now: SystemTime) -> anyhow::Result<i64> {
    let unix_micros = now
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_micros() as u64;
    // Each cache writes the note once after a change, so another try soon wins.
    loop {
        let (reading, stored) = read_alone(channel).await?;
        if write_acceptance(channel, reading.acceptance(unix_micros), &stored).await? {
            return Ok(reading.mark.revision);
        }
    }
}
