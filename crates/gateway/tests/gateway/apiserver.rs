//! A kube-apiserver with one built-in kind, which notes every request that it gets.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use futures::StreamExt;
use http::request::Parts;
use http::{HeaderMap, Response, StatusCode};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use rustls::pki_types::UnixTime;
use serde_json::{Value, json};
use tidemark_net::{Peer, PemFile, Security, Upgrade, serve};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::memory::{REVISION, page};

pub const PODS: &str = "/api/v1/pods";
/// The kind of its one CRD.
pub const CUSTOM_PODS: &str = "/apis/shop.example/v1/pods";
/// A kind in a quiet store of its own, whose server has just started.
pub const THINGS: &str = "/apis/other.example/v1/things";
const EVENTS: &str = "/api/v1/events";
pub const REVIEWS: &str = "/apis/authorization.k8s.io/v1/selfsubjectaccessreviews";

/// What a test can change. The defaults give a healthy server that allows everything.
#[derive(Default)]
pub struct Script {
    pub release: String,
    /// The PEM of its client authorities.
    pub authorities: String,
    /// The same for its front proxies.
    pub proxy_authorities: String,
    /// It takes the user's name from the first of these that a request has.
    pub unpublished_user_headers: Vec<&'static str>,
    /// Those that its reviews show, whatever it has published.
    pub group_headers: Vec<&'static str>,
    /// The process that new connections lead to, as behind a balancer.
    pub process: u64,
    /// That of each connection, by the client's end.
    pub processes: HashMap<SocketAddr, u64>,
    pub denying_process: Option<u64>,
    /// It runs v1.2.0.
    pub canary_process: Option<u64>,
    /// The URL of a server that does so too.
    pub canary: String,
    /// It has yet to read its RBAC objects, so it fails `/readyz` and refuses callers.
    pub starting_process: Option<u64>,
    pub metrics: String,
    pub pods: Vec<Value>,
    /// How many pods each page says that there are after it.
    pub more_pods: u64,
    /// Added to the revision of lists, as if they came from another etcd.
    pub revision_offset: i64,
    /// Lists of namespaces have no such offset.
    pub overrides_only_pods: bool,
    /// The URL of a server whose lists of pods have no such offset.
    pub without_override: String,
    /// Where its watch cache of namespaces begins.
    pub oldest_resumed: i64,
    /// The same for pods. Zero is as if they had no watch cache.
    pub oldest_resumed_of_pods: i64,
    /// What the next client's watch of pods brings.
    pub next_watch: Option<futures::channel::mpsc::UnboundedReceiver<String>>,
    /// Each watch of events gets two deletions at this revision.
    pub events_expired_at: Option<i64>,
    /// The lists of [`THINGS`] just before `REVISION`, and at it.
    pub things: [Value; 2],
    pub forbids_the_marker: bool,
    pub refuses_streamed_lists: bool,
    pub denies: bool,
    pub reviews_fail: bool,
    /// The status of every request that impersonates, unless those are allowed.
    pub refuses_impersonation: Option<u16>,
    pub is_unready: bool,
    /// The URL of a server that alone is unready.
    pub unready: String,
    /// It is unready for that reason alone.
    pub has_lost_etcd: bool,
    /// The cache's user has lost the right to its first request on a connection.
    pub hides_its_process: bool,
    /// The watch by which the cache measures the timeout fails.
    pub fails_measurements: bool,
    /// These requests are never answered.
    pub stalls: Option<fn(&Seen) -> bool>,
    /// The URL of a server that answers nothing.
    pub frozen: String,
    pub ignores_identity_headers: bool,
    /// The PEM of the published authorities that it no longer trusts for clients, by a server's URL.
    pub dropped_authorities: HashMap<String, String>,
    pub refuses_the_proxy: bool,
    pub api_services: Vec<Value>,
    /// Its one CRD, if any.
    pub definition: Option<Value>,
    /// Its OpenAPI document of any group.
    pub open_api: Value,
    /// The status of the cache's own watches, unless that is 200.
    pub watch_refusal: Option<u16>,
    /// Cancelling it ends those that are open.
    pub watches: CancellationToken,
    /// How often the cache has listed all pods for itself. These lists are not in `seen`.
    pub own_lists: usize,
    /// The server that got each of its own watches.
    pub own_watches: Vec<String>,
    /// A selector on this field gets 400.
    pub unknown_field: Option<&'static str>,
    /// The `Warning` of every answer about pods.
    pub warning: Option<&'static str>,
    pub seen: Vec<Seen>,
    /// Those of the requests in `seen`.
    pub bodies: Vec<String>,
}

#[derive(Clone)]
pub struct Seen {
    pub uri: String,
    /// The URL of the server that got it.
    pub server: String,
    /// The client's end of its connection.
    pub connection: SocketAddr,
    /// The name in the connection's certificate.
    pub certificate: Option<String>,
    pub headers: HeaderMap,
}

pub struct ApiServer {
    pub url: String,
    _stop: DropGuard,
}

impl ApiServer {
    pub fn start(security: &Security, script: Arc<Mutex<Script>>) -> Self {
        // All tests share one process, and together need more descriptors than a shell allows.
        tidemark_net::raise_open_file_limit().unwrap();
        let listener = security.bind("127.0.0.1:0").unwrap().open_to_all();
        let url = format!("https://{}", listener.local_addr());
        let own_url = url.clone();
        let routes = axum::Router::new().fallback(async move |request: Request| {
            let mut response = answer(&script, &own_url, request).await;
            response
                .headers_mut()
                .insert("served-by", own_url.parse().unwrap());
            response
        });
        let stop = CancellationToken::new();
        tokio::spawn(stop.clone().run_until_cancelled_owned(serve(
            listener,
            routes,
            CancellationToken::new(),
        )));
        Self {
            url,
            _stop: stop.drop_guard(),
        }
    }
}

async fn answer(script: &Mutex<Script>, url: &str, request: Request) -> Response<Body> {
    let (request, body) = request.into_parts();
    let peer: &Peer = request.extensions.get().unwrap();
    let has_certificate = peer.certificate.is_some();
    let is_own = has_certificate && peer.caller.name() == "tidemark";
    if is_own && request.uri.to_string().contains("sendInitialEvents") {
        let why = "it is forbidden unless the WatchList feature gate is enabled";
        let why = why.repeat(script.lock().refuses_streamed_lists.into());
        return Response::builder().status(422).body(why.into()).unwrap();
    }
    if is_own && request.uri.path() == PODS && request.uri.query() != Some("limit=1") {
        return supply(&mut script.lock(), &request);
    }
    let seen = Seen {
        server: url.to_owned(),
        connection: peer.address,
        uri: request.uri.path_and_query().unwrap().to_string(),
        certificate: has_certificate.then(|| peer.caller.name().to_owned()),
        headers: request.headers.clone(),
    };
    let stalls = script.lock().stalls.is_some_and(|stalls| stalls(&seen));
    script.lock().seen.push(seen);
    if stalls || script.lock().frozen == url {
        return std::future::pending().await;
    }
    if let Some(status) = script.lock().refuses_impersonation
        && request.headers.contains_key("impersonate-user")
    {
        return Response::builder()
            .status(status)
            .body("{}".into())
            .unwrap();
    }
    let process = process_of(&mut script.lock(), &request);
    match request.uri.path() {
        "/metrics" => return Response::new(script.lock().metrics.clone().into()),
        "/echo" => return Response::new(body),
        "/metrics/slis" if !script.lock().hides_its_process => {
            return Response::new(format!("process_start_time_seconds {process}\n").into());
        }
        PODS | CUSTOM_PODS if request.uri.to_string().contains("?watch=1") => {
            let events = script.lock().next_watch.take();
            return silent_watch()
                .map(|silence| events.map_or(silence, |it| Body::from_stream(it.map(anyhow::Ok))));
        }
        // A resume that is counted.
        PODS if request.uri.to_string().contains("&watch=1&") => return silent_watch(),
        EVENTS if request.uri.to_string().contains("watch=1") => return expiry(&script.lock()),
        THINGS if request.uri.to_string().contains("?watch=1") => return silent_watch(),
        THINGS if request.uri.to_string().contains("&watch=1") => {
            return silent_watch().map(|_| "{\"type\":\"ERROR\",\"object\":{}}\n".into());
        }
        "/api/v1/watch/events" => return expiry(&script.lock()),
        "/api/v1/namespaces" if request.uri.to_string().contains("&resourceVersion=1&") => {
            return watch_from_start(script.lock().oldest_resumed);
        }
        // The cache measures how long this lasts.
        "/api/v1/namespaces" if request.uri.to_string().contains("?watch=true") => {
            let event = "{\"type\":\"ERROR\",\"object\":{\"code\":500}}\n";
            return Response::new(event.repeat(script.lock().fails_measurements.into()).into());
        }
        _ if request.uri.to_string().contains("?watch=true") && is_own => return silent_watch(),
        "/exec" | "/exec%" => return switch_to_echo(),
        _ => {}
    }
    let body = body.collect().await.unwrap().to_bytes();
    script
        .lock()
        .bodies
        .push(String::from_utf8_lossy(&body).into());
    let (status, document) = document(&mut script.lock(), url, &request);
    let mut response = Response::builder().status(status);
    if let Some(warning) = script.lock().warning
        && request.uri.path().contains("/pods")
    {
        response = response.header("warning", warning);
    }
    response.body(document.to_string().into()).unwrap()
}

fn process_of(script: &mut Script, request: &Parts) -> u64 {
    let peer: &Peer = request.extensions.get().unwrap();
    *script
        .processes
        .entry(peer.address)
        .or_insert(script.process)
}

/// The cache's own list, or its watch, which stays silent.
fn supply(script: &mut Script, request: &Parts) -> Response<Body> {
    if !request.uri.to_string().contains("watch=true") {
        script.own_lists += 1;
        return Response::new(page(&script.pods, REVISION, request).to_string().into());
    }
    if request.uri.to_string().contains("&resourceVersion=1&") {
        return watch_from_start(script.oldest_resumed_of_pods);
    }
    // A large kind is watched over HTTP/1.1, which names the host in a header.
    let host = match request.uri.authority() {
        Some(authority) => authority.as_str(),
        None => request.headers["host"].to_str().unwrap(),
    };
    script.own_watches.push(format!("https://{host}"));
    let silence = futures::stream::pending::<Result<Vec<u8>, std::convert::Infallible>>();
    let silence = silence.take_until(script.watches.clone().cancelled_owned());
    let response = Response::builder().status(script.watch_refusal.unwrap_or(200));
    response.body(Body::from_stream(silence)).unwrap()
}

/// What a watch from revision 1 brings, if the watch cache begins at `oldest`.
fn watch_from_start(oldest: i64) -> Response<Body> {
    let event = |kind, object: &Value| format!("{{\"type\":\"{kind}\",\"object\":{object}}}\n");
    let object = json!({"metadata": {"resourceVersion": "7"}});
    let status = json!({"code": 410, "message": format!("too old resource version: 1 ({oldest})")});
    Response::new(Body::from(match oldest {
        0 => event("ADDED", &object),
        1 => event("ADDED", &object) + &event("BOOKMARK", &object),
        _ => event("ERROR", &status),
    }))
}

fn silent_watch() -> Response<Body> {
    let silence = futures::stream::pending::<Result<Vec<u8>, std::convert::Infallible>>();
    let response = Response::builder().header("content-type", "application/json");
    response.body(Body::from_stream(silence)).unwrap()
}

fn expiry(script: &Script) -> Response<Body> {
    let deletions = script.events_expired_at.map(|revision| {
        let object = json!({"metadata": {"resourceVersion": revision.to_string()}});
        format!("{{\"type\":\"DELETED\",\"object\":{object}}}\n").repeat(2)
    });
    silent_watch().map(|_| deletions.unwrap_or_default().into())
}

fn switch_to_echo() -> Response<Body> {
    let echo = Upgrade::new(async |io| {
        let (mut reader, mut writer) = tokio::io::split(io);
        _ = tokio::io::copy(&mut reader, &mut writer).await;
    });
    let response = Response::builder().status(StatusCode::SWITCHING_PROTOCOLS);
    let response = response
        .header("connection", "Upgrade")
        .header("upgrade", "SPDY/3.1");
    response.extension(echo).body(Body::empty()).unwrap()
}

/// Whom a front proxy names, or the holder of the only good token.
fn caller(request: &Parts) -> Option<&str> {
    let header = |name| Some(request.headers.get(name)?.to_str().unwrap());
    header("x-remote-user").or((header("authorization") == Some("Bearer good")).then_some("robot"))
}

fn is_dropped(script: &Script, url: &str, request: &Parts) -> bool {
    let peer: &Peer = request.extensions.get().unwrap();
    script.dropped_authorities.get(url).is_some_and(|pem| {
        let dropped = PemFile::new("dropped".into(), pem.clone().into());
        let (dropped, chain) = (dropped.authorities().unwrap(), peer.certificate.as_ref());
        chain.is_some_and(|it| dropped.vouch_for(it, UnixTime::now()).is_ok())
    })
}

fn document(script: &mut Script, url: &str, request: &Parts) -> (u16, Value) {
    let (path, query) = (request.uri.path(), request.uri.query().unwrap_or_default());
    let mut unpublished = script.unpublished_user_headers.iter();
    let unpublished = unpublished.find_map(|name| request.headers.get(*name)?.to_str().ok());
    let process = Some(process_of(script, request));
    let is_starting = process == script.starting_process;
    let denies = process == script.denying_process || script.denies || is_starting;
    let names_masters = |name: &&str| {
        request
            .headers
            .get(*name)
            .is_some_and(|it| it == "system:masters")
    };
    match path.rsplit('/').next().unwrap() {
        "version" if process == script.canary_process || script.canary == url => {
            (200, json!({"gitVersion": "v1.2.0"}))
        }
        "version" => (200, json!({"gitVersion": script.release})),
        "readyz" if request.headers.contains_key("authorization") && caller(request).is_none() => {
            (401, json!({}))
        }
        "guarded" if caller(request).is_none() => (401, json!({})),
        "guarded" => (if denies { 403 } else { 200 }, json!({})),
        "readyz" if is_starting || script.is_unready || script.unready == url => (500, json!({})),
        "readyz" if script.has_lost_etcd && !query.contains("exclude=etcd") => (500, json!({})),
        "readyz" | "api" | "apis" => (200, json!({})),
        "customresourcedefinitions" => (200, json!({"items": script.definition.as_slice()})),
        _ if path.contains("/customresourcedefinitions/") => (200, json!(script.definition)),
        _ if path.starts_with("/openapi/") => (200, script.open_api.clone()),
        "apiservices" => (200, json!({"items": script.api_services})),
        "namespaces" => {
            let is_spared = script.overrides_only_pods;
            let revision = REVISION + script.revision_offset * i64::from(!is_spared);
            (200, page(&[], revision, request))
        }
        "events" => (200, page(&[], REVISION, request)),
        "things" if query.ends_with(&format!("={}", REVISION - 1)) => {
            (200, script.things[0].clone())
        }
        "things" if query.starts_with("resourceVersion=0&") => (200, script.things[0].clone()),
        "things" => (200, script.things[1].clone()),
        "tidemark-resume-point" if script.forbids_the_marker => (403, json!({})),
        "tidemark-resume-point" => (201, json!({})),
        "default" => (200, json!({"metadata": {"resourceVersion": "7"}})),
        "extension-apiserver-authentication" => {
            let data = json!({
                "client-ca-file": script.authorities,
                "requestheader-client-ca-file": script.proxy_authorities,
                "requestheader-username-headers": r#"["X-Remote-User"]"#,
                "requestheader-group-headers": r#"["X-Remote-Group","X-Teams"]"#,
            });
            (200, json!({"data": data}))
        }
        "front-proxy-check" if script.refuses_the_proxy => (401, json!({})),
        "front-proxy-check" if is_dropped(script, url, request) && caller(request).is_none() => {
            (401, json!({}))
        }
        "front-proxy-check" if script.group_headers.iter().any(names_masters) => (404, json!({})),
        "front-proxy-check" if !script.ignores_identity_headers => {
            (403, json!({"message": caller(request)}))
        }
        "selfsubjectreviews" | "selfsubjectaccessreviews" if script.reviews_fail => {
            (500, json!({}))
        }
        "selfsubjectreviews" if script.ignores_identity_headers => {
            (201, json!({"username": "front-proxy"}))
        }
        "selfsubjectreviews" => match unpublished.or(caller(request)) {
            Some(name) => {
                let groups = script
                    .group_headers
                    .iter()
                    .filter_map(|it| request.headers.get(*it)?.to_str().ok());
                let user = json!({"username": name, "groups": Vec::from_iter(groups)});
                (201, json!({"status": {"userInfo": user}}))
            }
            None => (401, json!({})),
        },
        "subjectaccessreviews" | "selfsubjectaccessreviews" => {
            (201, json!({"status": {"allowed": !denies}}))
        }
        "pods"
            if script
                .unknown_field
                .is_some_and(|field| query.contains(field)) =>
        {
            (400, json!({}))
        }
        "pods" => {
            let has_override = script.without_override != url;
            let revision = REVISION + script.revision_offset * i64::from(has_override);
            let mut page = page(&script.pods, revision, request);
            page["metadata"]["remainingItemCount"] = script.more_pods.into();
            (200, page)
        }
        name => match script
            .pods
            .iter()
            .find(|pod| pod["metadata"]["name"] == name)
        {
            Some(pod) => (200, pod.clone()),
            None => (404, json!({})),
        },
    }
}
