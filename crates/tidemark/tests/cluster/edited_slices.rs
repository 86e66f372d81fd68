//! An edge in front of a source that answers otherwise than ours does.

use std::ops::ControlFlow::{Break, Continue};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::{FutureExt, StreamExt};
use http_body_util::{BodyStream, StreamBody};
use hyper::body::Frame;
use prost::Message;
use tidemark_proto::tidemark::v1::SliceUpdate;
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use crate::harness::*;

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
