//! `kubectl auth can-i` and `whoami`. Their requests are POSTs, but store nothing.

use axum::body::Body;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use http::{Method, Response, StatusCode};
use serde_json::{Value, json};
use tidemark_clients::TOP_PATH;
use tidemark_kube::write::{Write, WriteVerb, decode_body};
use tidemark_kube::{Catalog, Denied, Encoding, Status, Subresource};
use tidemark_net::{Caller, Peer};
use tokio::time::timeout;

use super::TIMEOUT;
use super::rights::WriteRights;
use crate::http::definitions::Attempt;
use crate::http::rights::{Rights, authorize};
use crate::http::stages::header;
use crate::http::{HttpApi, response};
use crate::server::{OWN_PATHS, WEIGHT_PATH};

const MAX_BODY_BYTES: usize = 16 << 10;
const ONLY_ITS_OWN: &str =
    "a node may do that at most to the objects that it owns, and a review looks into none";

/// What a caller asks about itself.
#[derive(Clone, Copy)]
pub enum Review {
    Identity,
    Access,
}

impl Review {
    pub fn of(head: &Parts) -> Option<Self> {
        match head.uri.path() {
            _ if head.method != Method::POST => None,
            "/apis/authentication.k8s.io/v1/selfsubjectreviews" => Some(Self::Identity),
            "/apis/authorization.k8s.io/v1/selfsubjectaccessreviews" => Some(Self::Access),
            _ => None,
        }
    }
}

impl HttpApi {
    pub(super) async fn review(
        &self,
        review: Review,
        peer: &Peer,
        head: &Parts,
        body: Body,
    ) -> Result<Response<Body>, Status> {
        let Ok(Ok(body)) = timeout(TIMEOUT, axum::body::to_bytes(body, MAX_BODY_BYTES)).await
        else {
            return Err(Status::bad_request(format!(
                "the body broke off, or has more than {MAX_BODY_BYTES} bytes"
            )));
        };
        let spec = &decode_body(header(head, CONTENT_TYPE), &body)?["spec"];
        let answer = match review {
            Review::Identity => {
                let user = peer.caller.identity();
                let status = json!({"userInfo": {"username": user.name, "groups": user.groups}});
                json!({"apiVersion": "authentication.k8s.io/v1", "kind": "SelfSubjectReview", "metadata": {}, "status": status})
            }
            Review::Access => {
                // As for a path that is not served: the collections may have changed a moment ago.
                let missing = Err::<(), _>(Status::unknown_path());
                if let Err(why) = self
                    .catch_up_for(head, &Attempt::first(self), missing)
                    .await
                    && why.code != StatusCode::NOT_FOUND
                {
                    return Err(why);
                }
                let catalog = &Attempt::first(self).definitions.catalog;
                let of_port = (peer.caller.is_anonymous())
                    .then(|| self.settings.anonymous_writes.refusal(peer, head));
                let verdict = match &spec["nonResourceAttributes"] {
                    Value::Null => may(
                        &peer.caller,
                        catalog,
                        &spec["resourceAttributes"],
                        of_port.flatten(),
                    ),
                    attributes => may_use_path(&peer.caller, attributes),
                };
                let status = match verdict {
                    Ok(()) => json!({"allowed": true}),
                    Err(why) => json!({"allowed": false, "reason": why}),
                };
                json!({"apiVersion": "authorization.k8s.io/v1", "kind": "SelfSubjectAccessReview", "metadata": {}, "spec": spec, "status": status})
            }
        };
        let mut response = response(Encoding::Json.content_type(), answer.to_string());
        *response.status_mut() = StatusCode::CREATED;
        Ok(response)
    }
}

/// Says why not, unless `caller` may use a path that names no objects.
fn may_use_path(caller: &Caller, attributes: &Value) -> Result<(), String> {
    let [verb, path] = ["verb", "path"].map(|it| attributes[it].as_str().unwrap_or_default());
    let is_discovery = matches!(
        path.split('/').nth(1),
        Some("api" | "apis" | "openapi" | "version")
    );
    if verb != "get" || !(is_discovery || OWN_PATHS.contains(&path) || path == WEIGHT_PATH) {
        Err("it names nothing that is served".into())
    } else if path == TOP_PATH && !caller.may_monitor() {
        Err("it needs an administrator or a monitor".into())
    } else {
        Ok(())
    }
}

/// Says why not, unless `caller` may do it to every object that the attributes name. `port_refusal` is why
/// the port takes none of its writes.
fn may(
    caller: &Caller,
    catalog: &Catalog,
    attributes: &Value,
    port_refusal: Option<&str>,
) -> Result<(), String> {
    let [group, plural, subresource, verb] = ["group", "resource", "subresource", "verb"]
        .map(|name| attributes[name].as_str().unwrap_or_default());
    let is_write = !["get", "list", "watch"].contains(&verb);
    if let Some(why) = port_refusal.filter(|_| is_write) {
        return Err(why.into());
    }
    // Unless it is declared, the newer API of Events only writes those of the older.
    let is_alias = is_write
        && (group, plural) == ("events.k8s.io", "events")
        && catalog.find(group, "v1", plural).is_none();
    let group = if is_alias { "" } else { group };
    if caller.is_admin() && [plural, verb].contains(&"*") {
        return Ok(());
    }
    let collection = (catalog.served())
        .find(|it| it.group == group && it.plural == plural)
        .filter(|it| subresource.is_empty() || Subresource::of(it, subresource).is_some())
        .ok_or("it names no resource that is served")?;
    // Rights are the same for all verbs that write, and for all that read.
    let mut write = Write::new(collection.clone(), WriteVerb::Update, "", "");
    write.subresource = Subresource::of(collection, subresource);
    write.list_query = (verb == "deletecollection").then(String::new);
    let [namespace, name] =
        ["namespace", "name"].map(|it| attributes[it].as_str().unwrap_or_default());
    let key = collection.key(if collection.namespaced { namespace } else { "" }, name);
    let is_own = collection.owner_field() == Some("metadata.name") && caller.node() == Some(name);
    let has_all = match verb {
        "get" | "list" | "watch" => match authorize(caller, &write.as_read()) {
            Err(_) if caller.node().is_some() => {
                Ok(is_own && !collection.secret && collection.denied == Denied::Nobody)
            }
            rights => rights.map(|it| matches!(it, Rights::Collection)),
        },
        "deletecollection" if !collection.can_be_deleted_whole() => Err(Status::unknown_path()),
        "create" | "update" | "patch" | "delete" | "deletecollection"
            if !catalog.implies(collection) =>
        {
            WriteRights::of(caller, &write).and_then(|rights| match rights {
                WriteRights::Collection => Ok(true),
                WriteRights::OwnObjects(..) => rights.check_new(&key, None).map(|()| is_own),
            })
        }
        _ => return Err(format!("{plural} have no verb {verb:?}")),
    };
    match has_all.map_err(|why| why.message)? {
        true => Ok(()),
        false => Err(ONLY_ITS_OWN.into()),
    }
}
