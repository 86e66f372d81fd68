//! The calls that take a reading of etcd, and that write the note.

use anyhow::{Context, ensure};
use bytes::Bytes;
use tidemark_kube::own_keys::RESTORE_NOTE;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{
    Compare, PutRequest, RangeRequest, RangeResponse, RequestOp, ResponseHeader, StatusRequest,
    TxnRequest,
};
use tonic::Code;
use tonic::transport::Channel;

use super::judge::{Mark, Note, Reading};

/// Where the note lies. A restore concerns every prefix, so all caches of one etcd share it.
pub const NOTE_KEY: Bytes = Bytes::from_static(RESTORE_NOTE.as_bytes());

/// When the note that a reading found was written, or zero.
#[derive(Clone, Copy)]
pub struct NoteVersion(i64);

/// Takes a reading. `last_read` gives the revision of a linearizable read. A caller who may not read
/// the note finds none, and reads `readable_key` instead.
pub async fn read(
    channel: &Channel,
    readable_key: Bytes,
    last_read: impl Future<Output = anyhow::Result<ResponseHeader>>,
) -> anyhow::Result<(Reading, NoteVersion)> {
    let found = match get(channel, NOTE_KEY).await {
        Err(refusal) if refusal.code() == Code::PermissionDenied => {
            get(channel, readable_key).await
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
    let stored = found.kvs.first().filter(|it| it.key == NOTE_KEY);
    let reading = Reading {
        // A damaged note says as little as a missing one, and is replaced in the same way.
        note: stored.and_then(|it| serde_json::from_slice(&it.value).ok()),
        revision: at_status.revision,
        mark: Mark {
            cluster_id: at_status.cluster_id,
            raft_index: status.raft_index.try_into()?,
            revision: last.revision,
        },
        term: status.raft_term,
        ..Reading::default()
    };
    Ok((reading, NoteVersion(stored.map_or(0, |it| it.mod_revision))))
}

async fn get(channel: &Channel, key: Bytes) -> tonic::Result<RangeResponse> {
    let request = RangeRequest {
        key,
        ..RangeRequest::default()
    };
    let found = KvClient::new(channel.clone()).range(request).await?;
    Ok(found.into_inner())
}

/// Writes `note`, unless somebody has written another since `replaced`. Says whether it did.
pub async fn write(channel: &Channel, note: Note, replaced: NoteVersion) -> tonic::Result<bool> {
    let is_unchanged = Compare {
        key: NOTE_KEY,
        target: CompareTarget::Mod.into(),
        result: CompareResult::Equal.into(),
        target_union: Some(TargetUnion::ModRevision(replaced.0)),
        ..Compare::default()
    };
    let put = RequestPut(PutRequest {
        key: NOTE_KEY,
        value: serde_json::to_vec(&note).expect("it is plain data").into(),
        ..PutRequest::default()
    });
    let request = TxnRequest {
        compare: vec![is_unchanged],
        success: vec![RequestOp { request: Some(put) }],
        failure: Vec::new(),
    };
    let outcome = KvClient::new(channel.clone()).txn(request).await?;
    Ok(outcome.into_inner().succeeded)
}

/// Tells all caches of the etcd at `channel` that no client holds a revision of a lost history.
/// Returns the revision that etcd was at.
pub async fn accept_restore(channel: &Channel) -> anyhow::Result<i64> {
    // Each cache writes the note once after a change, so another try soon wins.
    loop {
        let last_read = async { Ok(get(channel, NOTE_KEY).await?.header.unwrap_or_default()) };
        let reading = read(channel, NOTE_KEY, last_read).await;
        let (reading, version) = reading.context("cannot read etcd's status and its note")?;
        let writing = write(channel, reading.acceptance(), version).await;
        if writing.with_context(|| format!("cannot write the key {}", NOTE_KEY.escape_ascii()))? {
            return Ok(reading.mark.revision);
        }
    }
}
