//! An edge in front of a source that answers otherwise than ours does.

use std::ops::ControlFlow::{Break, Continue};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::{FutureExt, StreamExt};
use http_body_util::{BodyStream, StreamBody};
use hyper::body::Frame;
use prost::Message;
use tidemark_proto::tidemark::v1::SliceUpdate;
use tidemark_proto::tidemark::v1::slice_answer::Kind;
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use crate::harness::*;
use crate::store::new_history::{back_up, restore};

/// Changes a message, drops it, or breaks its stream.
pub trait Edit: Fn(SliceUpdate) -> Result<Option<SliceUpdate>, Status> + Send + 'static {}
impl<F: Fn(SliceUpdate) -> Result<Option<SliceUpdate>, Status> + Send + 'static> Edit for F {}

/// Takes the whole messages out of `unread`, and returns what `edit` makes of them.
fn edited(unread: &mut BytesMut, edit: &impl Edit) -> Result<Bytes, Status> {
    let mut framed = BytesMut::new();
    while let Some(mut length) = unread.get(1..5)
        && let end = 5 + length.get_u32() as usize
        && unread.len() >= end
    {
        if let Some(update) = edit(SliceUpdate::decode(&unread.split_to(end)[5..]).unwrap())? {
            framed.put_u8(0);
            framed.put_u32(update.encoded_len() as u32);
            update.encode(&mut framed).unwrap();
        }
    }
    Ok(framed.freeze())
}

/// Starts an edge, each of whose slice streams goes through what `new_edit` then gives.
pub async fn start_edge_behind<E: Edit>(
    cluster: &mut Cluster,
    arguments: &[&str],
    new_edit: impl Fn() -> E + Clone + Send + 'static,
) {
    let channel = cluster.stores[0].etcd().channel;
    let url = go_between(cluster, move |request| {
        if !request.uri().path().ends_with("/Follow") {
            return Continue(request);
        }
        let (channel, edit, mut unread) = (channel.clone(), new_edit(), BytesMut::new());
        let pass = move |frame: Result<Frame<Bytes>, Status>| match frame?.into_data() {
            Ok(data) => {
                unread.extend(data);
                edited(&mut unread, &edit).map(Frame::data)
            }
            Err(trailers) => Ok(trailers),
        };
        let answer = async move {
            let response = channel.oneshot(request).await.unwrap();
            response.map(|body| Body::new(StreamBody::new(BodyStream::new(body).map(pass))))
        };
        Break(answer.boxed())
    })
    .await;
    let edge = cluster.add_edge_of(&url, arguments);
    edge.start();
    edge.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_member_is_not_believed_that_a_key_was_quiet_across_a_restore() {
    let mut cluster = Cluster::start(1, 0).await;
    let kept = cluster.stores[0].etcd().put_pod("a", "kept").await;
    let backup = back_up(&cluster).await;
    let lost = cluster.stores[0].etcd().put_pod("a", "lost").await;
    restore(&cluster, &backup).await;
    // As 0.3.0 does, it goes by the revision of the key.
    let as_of_old = move |mut update: SliceUpdate| {
        update.knows_its_start = false;
        for answer in (update.answers.iter_mut()).filter(|it| it.kind() == Kind::TooOld) {
            (answer.kind, answer.quiet_from) = (Kind::Joined.into(), kept);
        }
        Ok(Some(update))
    };
    start_edge_behind(&mut cluster, &[], move || as_of_old).await;
    let resume = async |revision: i64| {
        let pod = "/api/v1/namespaces/default/pods?fieldSelector=metadata.name=a";
        let path = format!("{pod}&watch=true&allowWatchBookmarks=true&resourceVersion={revision}");
        cluster.caches[0].http().watch(&path).await
    };
    let refusal = resume(lost).await.next().await;
    assert_eq!(refusal["object"]["code"], 410, "{refusal}");
    let held = cluster.stores[0].etcd().put_pod("a", "n1").await;
    let next = cluster.stores[0].etcd().put_pod("a", "n2").await;
    let event = resume(held).await.next_change().await;
    assert_eq!(revision_of(&event["object"]), next);
}
