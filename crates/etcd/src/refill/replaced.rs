//! Replaced, with which a cache learns whom a damaged value concerns that came over an etcd watch.

use bytes::Bytes;
use tidemark_history::{Event, Revision, Topic};
use tidemark_proto::tidemark::v1::{ReplacedRequest, ReplacedResponse};

use super::{authorized_keys, view_from};
use crate::backend::Backend;
use crate::call::Call;
use crate::grpc::Reply;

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
        }
    };
    call.recheck_held_secrets(&[keys]).await?;
    call.reply(answer).await
}
