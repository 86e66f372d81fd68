//! Deletes a collection as kube-apiserver does: it lists the objects, and then deletes each.
//!
//! The list is an ordinary read with the caller's rights, and each deletion an ordinary write.

use bytes::Bytes;
use http::header::{CONTENT_TYPE, USER_AGENT};
use http::request::Parts;
use http::{Response, StatusCode};
use tidemark_kube::Status;
use tidemark_kube::write::Write;
use tidemark_net::{Peer, Permit};

use super::rights::WriteRights;
use super::{Progress, receive, swap};
use crate::http::Call;

/// The list is held until it has been sent as the answer. One client's share of the memory for writes
/// has room for it.
const MAX_LIST_BYTES: usize = 48 << 20;
/// The budget for the options in the body, which are parsed for each object.
const OPTIONS_BUDGET: usize = 64 << 10;

pub async fn delete(
    call: &Call,
    (peer, head): (&Peer, &Parts),
    (write, rights): (Write, WriteRights),
    (body, memory): (Bytes, &mut Permit),
    progress: &mut Progress,
) -> Result<Response<Vec<u8>>, Status> {
    // Bad options are refused even if there is nothing to delete.
    let mut trial = write.clone();
    trial.budget = OPTIONS_BUDGET;
    let is_dry_run = trial.with_body(&body, 0)?.write.is_dry_run;

    let (listed, list) = (call.api.respond(peer, &list_request(head, &write)).await).into_parts();
    let too_large = || {
        Status::too_large(format!(
            "the objects of one deletecollection may have at most {MAX_LIST_BYTES} bytes: narrow it with a selector, or with limit"
        ))
    };
    let (list, mut list_memory) = receive(call, list, MAX_LIST_BYTES, too_large).await?;
    list_memory.resize(list.len());
    if listed.status == StatusCode::OK {
        let (text, whole) = (list.clone(), write.clone());
        let parsing = move || whole.deletions_of(&text);
        for one in call.api.on_other_cores(&call.transfer, parsing).await? {
            let (body, may_have_written) =
                ((body.clone(), &mut *memory), &mut progress.is_in_doubt);
            match swap::run(call, one, rights.clone(), body, may_have_written).await {
                Ok(_) => progress.has_done_part = !is_dry_run,
                Err(refusal) if refusal.code == StatusCode::NOT_FOUND => {}
                Err(refusal) => return Err(refusal),
            }
        }
    }
    *memory = list_memory;
    let mut response = Response::new(list.into());
    *response.status_mut() = listed.status;
    for name in [
        CONTENT_TYPE,
        http::header::RETRY_AFTER,
        http::header::WARNING,
    ] {
        let values = listed.headers.get_all(&name).into_iter();
        (response.headers_mut()).extend(values.map(|it| (name.clone(), it.clone())));
    }
    Ok(response)
}

/// It asks for plain JSON, which every client takes.
fn list_request(deletion: &Parts, write: &Write) -> Parts {
    let query = write.list_query.as_deref().unwrap_or_default();
    let request = http::Request::get(format!("{}?{query}", deletion.uri.path())).body(());
    let (mut head, ()) = (request.expect("it is made of a valid URI")).into_parts();
    (head.version, head.extensions) = (deletion.version, deletion.extensions.clone());
    let agent = deletion.headers.get(USER_AGENT);
    (head.headers).extend(agent.map(|it| (USER_AGENT, it.clone())));
    head
}
