//! Replaced, with which a cache learns whom a damaged value concerns that came over an etcd watch.

use bytes::Bytes;
use tidemark_history::{Event, Indexes, Revision, Topic, View};
use tidemark_kv::block::TARGET_BYTES;
use tidemark_kv::query::key_value;
use tidemark_proto::mvccpb::KeyValue;
use tidemark_proto::tidemark::v1::{ReplacedRequest, ReplacedResponse};

use super::{authorized_keys, view_from};
use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::Reply;

/// They are gathered on the connection's thread.
const MAX_EARLIER: usize = 256;

pub async fn replaced<B: Backend>(mut call: Call<B>) -> Reply {
    let request: ReplacedRequest = call.request().await?;
    let keys = authorized_keys(&call, &request.key, &[])?;
    if let Some(upstream) = call.front.upstream_for(&keys) {
        return call.pipe(&*upstream, request).await;
    }
    let (key, written) = (&request.key[..], Revision(request.mod_revision));
    let answer = {
        let view = view_from(&call.front, written).await?;
        let events = view.events_on(Topic::of_name(key), written - 1, view.revision());
        let mut versions = (view.head.get(key).into_iter()).chain(events.flat_map(Event::versions));
        let version = versions.find(|it| it.mod_revision == written && *it.key == *key);
        ReplacedResponse {
            header: call.front.header(view.identity, view.revision()),
            value: version.and_then(|it| Some(Bytes::copy_from_slice(it.value.replaced()?))),
            earlier: match request.wants_earlier {
                true => versions_before(&view, key, written),
                false => Vec::new(),
            },
        }
    };
    call.recheck_held_secrets(&[keys]).await?;
    call.reply(answer).await
}

/// What reads of `key` just before each of its versions would give, back to the first that has a note.
fn versions_before<I: Indexes>(view: &View<I>, key: &[u8], mut written: Revision) -> Vec<KeyValue> {
    let (mut earlier, mut bytes) = (Vec::new(), 0);
    while earlier.len() < MAX_EARLIER
        && bytes < TARGET_BYTES
        && written > view.compacted
        && let Some(event) = (view.events_on(Topic::of_name(key), written - 1, written))
            .find(|it| *it.record.key == *key)
        && let Some(before) = event.previous.as_ref().filter(|_| !event.has_stand_in())
    {
        earlier.push(key_value(before));
        (bytes, written) = (bytes + key.len() + before.value.len(), before.mod_revision);
        if before.value.replaced().is_some() {
            break;
        }
    }
    earlier
}
