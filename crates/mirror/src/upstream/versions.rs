//! Reads keys as they were at a past revision. Unlike a watch from there, that holds up no write.

use std::sync::Arc;

use anyhow::{bail, ensure};
use futures::future::try_join_all;
use tidemark_history::{Key, KeyRange, Revision};
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::{RangeRequest, RequestOp, TxnRequest, request_op, response_op};

use super::source::Source;
use super::{Upstream, is_compacted, old_states, own_request};
use crate::index::{Record, Snapshot, admit};
use crate::timing::MAX_SILENCE;

/// Half of what etcd allows in one transaction by default.
const KEYS_PER_CALL: usize = 64;
const MAX_STREAMS: usize = 15;
const MIN_KEYS_PER_STREAM: usize = 1024;
const MAX_FAILURES: u32 = 3;

/// The keys of `ranges` at `revision`. It gives up at the first failure.
pub async fn ranges_at(
    upstream: &Arc<Upstream>,
    ranges: &[KeyRange],
    revision: Revision,
) -> anyhow::Result<Snapshot> {
    let read_range = |mut rest: KeyRange| {
        let mut source = Source::new(
            upstream,
            upstream.proof.latest(),
            upstream.members.preferred(),
        );
        // The copy competes for the same member.
        source.patience.silence = MAX_SILENCE;
        async move {
            let (mut records, catalog) = (Vec::new(), source.upstream.catalog());
            loop {
                let (page, has_more) =
                    old_states::read(&mut source, &rest, revision, &mut Default::default()).await?;
                records.extend(page.iter().map(|it| admit(&catalog, it.into())));
                match page.last().filter(|_| has_more) {
                    Some(last) => rest.start = KeyRange::successor(&last.key),
                    None => return anyhow::Ok(records),
                }
            }
        }
    };
    let reading = Vec::from_iter(ranges.iter().cloned().map(read_range));
    let mut records = try_join_all(reading).await?.concat();
    records.sort_by(|one, other| one.key.cmp(&other.key));
    Ok(Snapshot::from_sorted(revision, records))
}

/// The version of each of `keys` at `revision`, if it had one.
pub async fn versions_at(
    upstream: &Arc<Upstream>,
    keys: &[Key],
    revision: Revision,
) -> anyhow::Result<Vec<Option<Arc<Record>>>> {
    let shares = keys.chunks(keys.len().div_ceil(MAX_STREAMS).max(MIN_KEYS_PER_STREAM));
    let streams = shares
        .zip(upstream.members.rotation())
        .map(|(keys, member)| {
            let source = Source::new(upstream, upstream.proof.latest(), member);
            threads::run_alone(read_share(source, keys.to_vec(), revision))
        });
    let streams = Vec::from_iter(streams);
    Ok(try_join_all(streams).await?.concat())
}

async fn read_share(
    mut source: Source,
    keys: Vec<Key>,
    revision: Revision,
) -> anyhow::Result<Vec<Option<Arc<Record>>>> {
    let (mut versions, mut failures) = (Vec::with_capacity(keys.len()), 0);
    while let Some(next) = keys[versions.len()..].chunks(KEYS_PER_CALL).next() {
        match read(&mut source, next, revision).await {
            Ok(read) => versions.extend(read),
            Err(failure) if is_compacted(&failure) || failures == MAX_FAILURES => {
                return Err(failure);
            }
            Err(failure) => {
                failures += 1;
                source.move_on("read older versions", &failure).await;
            }
        }
    }
    Ok(versions)
}

async fn read(
    source: &mut Source,
    keys: &[Key],
    revision: Revision,
) -> anyhow::Result<Vec<Option<Arc<Record>>>> {
    let get = |key: &Key| RequestOp {
        request: Some(request_op::Request::RequestRange(RangeRequest {
            key: key.to_vec().into(),
            revision: revision.0,
            serializable: true,
            ..RangeRequest::default()
        })),
    };
    let request = TxnRequest {
        success: keys.iter().map(get).collect(),
        ..TxnRequest::default()
    };
    let mut client = KvClient::new(source.channel().await?).max_decoding_message_size(usize::MAX);
    let answer = source
        .patience
        .wait(client.txn(own_request(request)))
        .await?
        .into_inner();
    source.followed.revision_in(answer.header.as_ref())?;
    ensure!(
        answer.responses.len() == keys.len(),
        "it left out some keys"
    );
    let catalog = source.upstream.catalog();
    let versions = answer.responses.iter().map(|it| match &it.response {
        Some(response_op::Response::ResponseRange(range)) => {
            Ok(range.kvs.first().map(|it| admit(&catalog, it.into())))
        }
        _ => bail!("it answered a read with something else"),
    });
    versions.collect()
}
