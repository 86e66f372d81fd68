//! Deletes a collection as kube-apiserver does: it lists the objects, and then deletes each.
//!
//! The list is an ordinary read with the caller's rights, and each deletion an ordinary write. A large
//! list is read in pages of one snapshot, of which only the names are kept. All pages come before the
//! first deletion, so the snapshot is needed only briefly, and what is created later stays.

use axum::body::Body;
use bytes::Bytes;
use http::header::{ACCEPT, CONTENT_TYPE, RETRY_AFTER, USER_AGENT, WARNING};
use http::request::Parts;
use http::{HeaderValue, Response, StatusCode};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use tidemark_kube::Status;
use tidemark_kube::write::{Deletions, Write};
use tidemark_net::{Peer, Permit};

use super::rights::WriteRights;
use super::{Progress, TIMEOUT, receive, swap, wait_in, within};
use crate::http::Call;

/// The most of a list that is held at once. A deletion waits for so much of the memory for writes, and
/// its client's other writes wait behind it. So this must be a small part of one client's 64 MiB.
const PAGE_BYTES: usize = 4 << 20;
/// The budget for the options in the body, which are parsed for each object.
const OPTIONS_BUDGET: usize = 64 << 10;
/// Every client takes this as an answer.
const JSON: &str = "application/json";
const METADATA: &str = "application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1";

/// What the reading of a list has come to.
struct Listed {
    /// `None` if the list was refused.
    deletions: Option<Deletions>,
    /// The list, a summary of it, or its refusal.
    answer: Bytes,
    memory: Permit,
}

pub async fn delete(
    call: &Call,
    request: (&Peer, &Parts),
    (write, rights): (Write, WriteRights),
    (body, memory): (Bytes, &mut Permit),
    progress: &mut Progress,
) -> Result<Response<Vec<u8>>, Status> {
    // Bad options are refused even if there is nothing to delete.
    let mut trial = write.clone();
    trial.budget = OPTIONS_BUDGET;
    let is_dry_run = trial.with_body(&body, 0)?.write.is_dry_run;

    let query = write.list_query.as_deref().unwrap_or_default();
    let (mut head, list) = ask(call, request, query, JSON).await?.into_parts();
    let too_large = || Status::too_large("");
    let receiving = receive(call, list, PAGE_BYTES, too_large);
    let mut listed = match within(call, TIMEOUT, receiving).await {
        Ok((answer, memory)) => Listed {
            deletions: match head.status {
                StatusCode::OK => Some(add(call, Deletions::new(write), answer.clone()).await?),
                _ => None,
            },
            answer,
            memory,
        },
        Err(refusal) if refusal == too_large() => {
            list_in_pages(call, request, Deletions::new(write), &mut head).await?
        }
        Err(refusal) => return Err(refusal),
    };
    let names_bytes = listed.deletions.as_ref().map_or(0, Deletions::bytes);
    listed.memory.resize(listed.answer.len() + names_bytes);
    if let Some(deletions) = &listed.deletions {
        for one in deletions.writes() {
            let (body, may_have_written) =
                ((body.clone(), &mut *memory), &mut progress.is_in_doubt);
            let deleting = swap::run(call, one, rights.clone(), body, may_have_written);
            match within(call, TIMEOUT, deleting).await {
                Ok(_) => progress.has_done_part = !is_dry_run,
                Err(refusal) if refusal.code == StatusCode::NOT_FOUND => {}
                Err(refusal) => return Err(refusal),
            }
        }
    }
    *memory = listed.memory;
    let mut response = Response::new(listed.answer.into());
    *response.status_mut() = head.status;
    for name in [RETRY_AFTER, WARNING] {
        let values = head.headers.get_all(&name).into_iter();
        (response.headers_mut()).extend(values.map(|it| (name.clone(), it.clone())));
    }
    (response.headers_mut()).insert(CONTENT_TYPE, HeaderValue::from_static(JSON));
    Ok(response)
}

/// Leaves the `head` of the last page.
async fn list_in_pages(
    call: &Call,
    request: (&Peer, &Parts),
    mut deletions: Deletions,
    head: &mut http::response::Parts,
) -> Result<Listed, Status> {
    // It waits only once, since deletions that each held a part could block one another.
    let queueing = wait_in(&call.api.writes.memory, call, PAGE_BYTES);
    let mut memory = within(call, TIMEOUT, queueing).await?;
    loop {
        let body;
        (*head, body) = (ask(call, request, &deletions.page_query(), METADATA).await?).into_parts();
        let Some(page) = within(call, TIMEOUT, read_page(call, body)).await? else {
            if deletions.shrink_pages() {
                continue;
            }
            let why =
                format!("an object has over {PAGE_BYTES} bytes of metadata: delete it by name");
            return Err(Status::too_large(why));
        };
        match head.status {
            StatusCode::OK => {}
            // With the token in that answer, the client would pass over the earlier pages' objects.
            StatusCode::GONE => return Err(call.retry_later("the list has expired")),
            _ => {
                return Ok(Listed {
                    deletions: None,
                    answer: page,
                    memory,
                });
            }
        }
        if page.len() < PAGE_BYTES / 4 {
            deletions.grow_pages();
        }
        deletions = add(call, deletions, page).await?;
        if deletions.is_complete() {
            return Ok(Listed {
                answer: deletions.summary().into(),
                deletions: Some(deletions),
                memory,
            });
        }
        memory.resize(PAGE_BYTES + deletions.bytes());
    }
}

/// `None` if it is too large.
async fn read_page(call: &Call, body: Body) -> Result<Option<Bytes>, Status> {
    match Limited::new(body, PAGE_BYTES).collect().await {
        Ok(page) => Ok(Some(page.to_bytes())),
        Err(why) if why.is::<LengthLimitError>() => Ok(None),
        Err(why) => Err(call.retry_later(format!("the list broke off: {why}"))),
    }
}

async fn add(call: &Call, mut deletions: Deletions, list: Bytes) -> Result<Deletions, Status> {
    let parsing = move || deletions.add(&list).map(|()| deletions);
    call.api.on_other_cores(&call.transfer, parsing).await
}

/// Lists the collection of the `deletion`, as its caller.
async fn ask(
    call: &Call,
    (peer, deletion): (&Peer, &Parts),
    query: &str,
    accept: &'static str,
) -> Result<Response<Body>, Status> {
    let request = http::Request::get(format!("{}?{query}", deletion.uri.path()));
    let request = request.header(ACCEPT, accept).body(());
    let too_long = |why| Status::bad_request(format!("its query cannot be listed by: {why}"));
    let (mut head, ()) = request.map_err(too_long)?.into_parts();
    (head.version, head.extensions) = (deletion.version, deletion.extensions.clone());
    let agent = deletion.headers.get(USER_AGENT);
    (head.headers).extend(agent.map(|it| (USER_AGENT, it.clone())));
    let asking = async { Ok(call.api.respond(peer, &head).await) };
    within(call, TIMEOUT, asking).await
}
