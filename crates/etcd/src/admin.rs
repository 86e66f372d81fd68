//! The Cluster and Maintenance services.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use tidemark_history::Snapshot;
use tidemark_kv::block::Entry;
use tidemark_kv::query;
use tidemark_net::threads;
use tidemark_proto::etcdserverpb as pb;
use tidemark_proto::etcdserverpb::alarm_request::AlarmAction;
use tonic::Status;

use crate::backend::{Authority, Backend, Store};
use crate::call::Call;
use crate::grpc::{Reply, ResponseWriter};
use crate::health::ETCD_VERSION;
use crate::upstream::Lane;
use crate::{access, bulk, kv};

/// Reads the request of a call that only an administrator may make.
async fn admin_request<B: Backend, M: prost::Message + Default>(
    call: &mut Call<B>,
) -> Result<M, Status> {
    access::require(call.peer.caller.is_admin())?;
    call.request().await
}

/// A cache lists the store's members, but gives itself as their client URL. Otherwise a client that
/// syncs its endpoints from this list would leave the cache for the store.
pub async fn member_list<B: Backend>(mut call: Call<B>) -> Reply {
    let request = call.request().await?;
    let listing = async |store: Arc<dyn Store>, request| store.member_list(request).await;
    let mut answer = call.ask(call.method.path, request, listing).await?;
    if call.front.is_cache() {
        let mut urls = call.front.backend.advertised_urls();
        if let ([], Some(scheme), Some(address)) =
            (&urls[..], call.uri.scheme(), call.uri.authority())
        {
            urls.push(format!("{scheme}://{address}"));
        }
        for member in &mut answer.members {
            member.client_ur_ls = urls.clone();
        }
    }
    call.reply(answer).await
}

pub async fn member_add<B: Backend>(mut call: Call<B>) -> Reply {
    let request = admin_request(&mut call).await?;
    call.delegate(request, async |store, request| {
        store.member_add(request).await
    })
    .await
}

pub async fn member_remove<B: Backend>(mut call: Call<B>) -> Reply {
    let request = admin_request(&mut call).await?;
    call.delegate(request, async |store, request| {
        store.member_remove(request).await
    })
    .await
}

pub async fn member_promote<B: Backend>(mut call: Call<B>) -> Reply {
    let request = admin_request(&mut call).await?;
    call.delegate(request, async |store, request| {
        store.member_promote(request).await
    })
    .await
}

pub async fn move_leader<B: Backend>(mut call: Call<B>) -> Reply {
    let request = admin_request(&mut call).await?;
    call.delegate(request, async |store, request| {
        store.move_leader(request).await
    })
    .await
}

pub async fn status<B: Backend>(mut call: Call<B>) -> Reply {
    let request = call.request().await?;
    // A cache behind this one compares the status with a read, which takes the probes' connection.
    // A balancer may lead any other to another member.
    if let Some(_room) = call.front.backend.shortcut()
        && let Authority::Upstream(upstream) = call.authority()?
    {
        let asking = call.exchange(&*upstream, Lane::Probes, call.method.path, request);
        return call.reply_copied(asking.await?).await;
    }
    call.delegate(request, async |store, request| {
        let status = store.status(request).await?;
        // etcdctl divides by the size.
        Ok(pb::StatusResponse {
            version: ETCD_VERSION.into(),
            db_size: status.db_size.max(1),
            ..status
        })
    })
    .await
}

pub async fn alarm<B: Backend>(mut call: Call<B>) -> Reply {
    let request: pb::AlarmRequest = call.request().await?;
    access::require(request.action == AlarmAction::Get as i32 || call.peer.caller.is_admin())?;
    call.delegate(request, async |store, request| store.alarm(request).await)
        .await
}

/// A member's keys are in memory, so it has nothing to defragment. The etcd behind a cache does.
pub async fn defragment<B: Backend>(mut call: Call<B>) -> Reply {
    let request: pb::DefragmentRequest = admin_request(&mut call).await?;
    call.delegate(request, async |_, _| Ok(pb::DefragmentResponse::default()))
        .await
}

/// Hashes the live keys at a revision. Members agree on it; etcd's hash of the same keys differs.
pub async fn hash<B: Backend>(mut call: Call<B>) -> Reply {
    let request: pb::HashKvRequest = admin_request(&mut call).await?;
    let (front, _slot) = (call.front.clone(), call.admit_large_read(0).await?);
    call.delegate(request, async move |_, request| {
        let view = kv::fresh_view(&front, true, request.revision).await?;
        // Rewinding can take as long as hashing, and Raft shares the threads that serve requests.
        threads::run_pooled(async move {
            let snapshot = query::snapshot_at(&view, request.revision)?;
            let (header, compact_revision) = (query::header(view.revision()), view.compacted.0);
            drop(view);
            Ok(pb::HashKvResponse {
                header,
                compact_revision,
                hash_revision: snapshot.revision.0,
                hash: checksum(snapshot).await,
            })
        })
        .await
    })
    .await
}

async fn checksum<N>(snapshot: Snapshot<N>) -> u32 {
    let (mut hasher, mut encoded) = (crc32fast::Hasher::new(), Vec::new());
    for record in snapshot.records().iter() {
        encoded.clear();
        Entry::from(&**record).encode(&mut encoded);
        hasher.update(&encoded);
        tokio::task::consume_budget().await;
    }
    hasher.finalize()
}

pub async fn snapshot<B: Backend>(mut call: Call<B>) -> Reply {
    let request: pb::SnapshotRequest = admin_request(&mut call).await?;
    let store = match call.front.authority.clone() {
        Authority::Local(store) => store,
        Authority::Upstream(upstream) => return call.pipe(&*upstream, request).await,
    };
    let slot = call.admit_large_read(0).await?;
    let pieces = store.snapshot().await?;
    let mut header = None;
    call.front.complete_header(&mut header);
    let (mut writer, response) = call.begin_response(bulk::CHUNK_BYTES);
    threads::pool().spawn(async move {
        let outcome = send_backup(&mut writer, header, pieces).await;
        writer.finish(outcome).await;
        drop(slot);
    });
    Ok(response)
}

async fn send_backup(
    writer: &mut ResponseWriter,
    header: Option<pb::ResponseHeader>,
    mut pieces: BoxStream<'static, Result<Bytes, Status>>,
) -> Result<(), Status> {
    while let Some(piece) = pieces.next().await {
        let version = ETCD_VERSION.into();
        writer
            .put(&pb::SnapshotResponse {
                header,
                remaining_bytes: 0,
                blob: piece?,
                version,
            })
            .await?;
    }
    Ok(())
}
