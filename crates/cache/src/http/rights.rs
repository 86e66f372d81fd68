//! What a client certificate allows its holder to read.

use axum::body::Body;
use http::request::Parts;
use http::{HeaderMap, Response};
use tidemark_kube::{Collection, Denied, Read, Status, Verb};
use tidemark_mirror::selection::sole_owner;
use tidemark_net::Caller;

use super::HttpApi;

pub const DENIED_BY_FILE: &str =
    "is given no such right by this cache's --collections, which differ from the store's";

impl HttpApi {
    /// To ignore such a header would be to act with more rights than the client meant to.
    pub(crate) fn impersonates(headers: &HeaderMap) -> bool {
        headers
            .keys()
            .any(|it| it.as_str().starts_with("impersonate-"))
    }

    /// Refuses a request before it has been classified.
    pub(crate) fn refuse_at_once(&self, head: &Parts, why: Status) -> Response<Body> {
        let peer = head.extensions.get().expect("the server adds it");
        // kubectl shows this, but not the body of a refusal during discovery.
        let advice = super::warning(&why.message);
        let refusal = Err(why);
        self.count_unserved(peer, head, &refusal);
        let mut response = self.deliver(peer, head, refusal);
        response.headers_mut().insert(http::header::WARNING, advice);
        response
    }
}

/// What is left to check, or to hide, while an authorized read is answered.
pub enum Rights {
    /// The caller may read every object of the collection.
    Collection,
    /// The caller may read what it selects, as a node may its own objects. It is not told the
    /// names of any others.
    Selection,
    /// The caller is a node that asks for one object, and whose that is shows only once it is read.
    ObjectOf(Caller),
}

/// A node learns nothing of an object that is not its own, not even whether it exists.
pub fn not_its_own(node: &Caller, collection: &Collection) -> Status {
    let why = format!("{} has no such object of its own", node.name());
    Status::forbidden(collection, &why)
}

pub fn authorize(caller: &Caller, read: &Read) -> Result<Rights, Status> {
    let collection = read.collection();
    let why = match caller.node() {
        _ if collection.secret && !caller.may_read_secrets() => {
            "lacks the grant for secrets".into()
        }
        _ if collection.denied == Denied::Everybody => DENIED_BY_FILE.into(),
        Some(_) if collection.denied == Denied::Nodes => DENIED_BY_FILE.into(),
        None if caller.may_read() => return Ok(Rights::Collection),
        None => "is not a reader".into(),
        Some(_) if collection.shared => return Ok(Rights::Collection),
        Some(node) if sole_owner(&read.selector) == Some(node.as_bytes()) => {
            return Ok(Rights::Selection);
        }
        Some(node) => match collection.owner_field() {
            Some(_) if matches!(read.verb, Verb::Get(_)) => {
                return match collection.has_owner_in_value() {
                    true => Ok(Rights::ObjectOf(caller.clone())),
                    false => Err(not_its_own(caller, collection)),
                };
            }
            Some(owner) => format!("may read only with fieldSelector={owner}={node}"),
            None => "is a node, and this collection is neither owned nor shared".into(),
        },
    };
    Err(Status::forbidden(
        collection,
        &format!("{} {why}", caller.name()),
    ))
}
