//! An audit log of what the cache answers itself, as kube-apiserver writes one at level Metadata.

mod rotation;

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use axum::body::{Body, HttpBody};
use http::header::USER_AGENT;
use http::request::Parts;
use http::{HeaderName, HeaderValue, Response};
use percent_encoding::percent_decode_str;
use prometheus_client::metrics::counter::Counter;
use serde_json::{Value, json};
use tidemark_net::{Account, Peer, RequestInfo, Usage};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio_util::task::task_tracker::{TaskTracker, TaskTrackerToken};

pub use self::rotation::Rotation;
use crate::attributes::Attributes;
use crate::body::observed;
use crate::visit::Visit;

pub const AUDIT_ID: HeaderName = HeaderName::from_static("audit-id");
/// The annotation with the bytes of the answer's body, as they were sent.
const SIZE: &str = "tidemark/response-bytes";
/// The status of a request whose client did not wait for the answer.
const CLIENT_LEFT: u16 = 499;
/// About 100,000 events: twice the watches of a large fleet that comes back at once.
const MAX_QUEUED_BYTES: usize = 100 << 20;
/// As in kube-apiserver's log.
const MAX_USER_AGENT_BYTES: usize = 1024;
const MAX_EVENTS_PER_WRITE: usize = 1024;
const FLUSH_PATIENCE: Duration = Duration::from_secs(2);

/// Writes audit events on a thread of its own.
#[derive(Clone)]
pub struct AuditLog {
    queue: Sender<Entry>,
    /// One permit for each byte that may still be queued.
    room: Arc<Semaphore>,
    lost: Counter,
    is_for_secrets_only: bool,
    /// The requests whose last event is still to come.
    unfinished: TaskTracker,
}

enum Entry {
    Line(Box<str>, OwnedSemaphorePermit),
    /// Dropped once the lines before it have been written.
    Flush(oneshot::Sender<()>),
}

/// One request. Dropping it logs that the response is complete.
struct Audited {
    log: AuditLog,
    /// The event as a JSON object, without its stage and its outcome.
    event: String,
    is_allowed: bool,
    /// Whether it is a watch whose start has not been logged.
    owes_start: AtomicBool,
    /// Of a call on the etcd port.
    resource: OnceLock<Box<str>>,
    /// The HTTP status, or zero until there is one.
    code: AtomicU16,
    sent_bytes: AtomicUsize,
    _unfinished: TaskTrackerToken,
}

impl AuditLog {
    /// Without a path, reads of secrets still go to standard output. kube-apiserver never sees what
    /// the cache answers, so they would otherwise leave no trace.
    pub fn open(path: Option<&Path>, rotation: Rotation, lost: Counter) -> anyhow::Result<Self> {
        let is_for_secrets_only = path.is_none();
        let path = path.filter(|path| *path != "-").map(Path::to_owned);
        if let Some(path) = &path {
            append_to(path)
                .with_context(|| format!("cannot use --audit-log-path {}", path.display()))?;
        }
        let (queue, events) = channel();
        let counter = lost.clone();
        std::thread::Builder::new()
            .name("audit-log".into())
            .spawn(move || keep_writing(path, rotation, &events, &counter))?;
        Ok(Self {
            queue,
            room: Semaphore::new(MAX_QUEUED_BYTES).into(),
            lost,
            is_for_secrets_only,
            unfinished: TaskTracker::new(),
        })
    }

    /// Waits for the requests that a shutdown is cutting off, and then until every event has been written.
    /// Each gets two seconds.
    pub async fn flush(&self) {
        self.unfinished.close();
        _ = tokio::time::timeout(FLUSH_PATIENCE, self.unfinished.wait()).await;
        let (flushed, is_flushed) = oneshot::channel();
        _ = self.queue.send(Entry::Flush(flushed));
        _ = tokio::time::timeout(FLUSH_PATIENCE, is_flushed).await;
    }

    /// Notes an answer or a refusal of a gateway, and gives the response the event's ID.
    pub(crate) fn follow(&self, visit: &Visit, mut response: Response<Body>) -> Response<Body> {
        let (request, read) = (visit.request, visit.read);
        let is_secret = read.is_some_and(|read| read.group.is_empty() && read.plural == "secrets");
        if self.is_for_secrets_only && !is_secret {
            return response;
        }
        let (id, method) = (audit_id(request), request.method.as_str().to_lowercase());
        let mut event = describe(visit.peer, request, &id, visit.arrived, read);
        event["verb"] = read.map_or(&*method, |read| read.verb.as_str()).into();
        event["user"] = visit.user.as_deref().map_or(json!({}), |user| json!(user));
        response.headers_mut().insert(AUDIT_ID, id);
        let audited = self.audited(&event, visit.is_allowed);
        audited.answered(response.status().as_u16(), None);
        match response.body().size_hint().exact() {
            Some(length) => audited.sent(length as usize),
            None => return response.map(|body| observed(body, move |bytes| audited.sent(bytes))),
        }
        response
    }

    /// For a cache on its own, on either port. `is_allowed` says whether the caller has passed
    /// authorization.
    pub fn account(&self, request: &RequestInfo, is_allowed: bool) -> Box<dyn Account> {
        let (peer, head) = (request.peer, request.head);
        let read = Attributes::of(head);
        let mut event = describe(
            peer,
            head,
            &audit_id(head),
            SystemTime::now(),
            read.as_ref(),
        );
        if read.is_none()
            && let Some(named) = object_named_by(head.uri.path())
        {
            event["objectRef"] = named;
        }
        let (verb, user) = (request.verb.rsplit('/').next(), peer.caller.identity());
        event["verb"] = verb.into();
        event["user"] = json!({"username": user.name, "groups": user.groups});
        if request.user != user.name {
            event["impersonatedUser"] = json!({"username": request.user});
        }
        Box::new(self.audited(&event, is_allowed))
    }

    fn audited(&self, event: &Value, is_allowed: bool) -> Audited {
        Audited {
            log: self.clone(),
            event: event.to_string(),
            is_allowed,
            owes_start: matches!(event["verb"].as_str(), Some("watch" | "Watch")).into(),
            resource: OnceLock::new(),
            code: 0.into(),
            sent_bytes: 0.into(),
            _unfinished: self.unfinished.token(),
        }
    }
}

/// An event, without its verb, its user and all that its answer decides.
fn describe(
    peer: &Peer,
    request: &Parts,
    id: &HeaderValue,
    arrived: SystemTime,
    read: Option<&Attributes>,
) -> Value {
    let header = |name| request.headers.get(name)?.to_str().ok();
    let agent = header(USER_AGENT.as_str()).unwrap_or_default();
    let agent = match agent.len() > MAX_USER_AGENT_BYTES {
        true => format!("{}...TRUNCATED", &agent[..MAX_USER_AGENT_BYTES]),
        false => agent.to_owned(),
    };
    let (forwarded_for, real_ip) = (header("x-forwarded-for"), header("x-real-ip"));
    let mut event = json!({
        "kind": "Event", "apiVersion": "audit.k8s.io/v1", "level": "Metadata",
        "auditID": String::from_utf8_lossy(id.as_bytes()),
        "requestURI": request.uri.path_and_query().map(|uri| uri.as_str()),
        "sourceIPs": source_addresses(forwarded_for, real_ip, peer),
        "userAgent": agent,
        "requestReceivedTimestamp": humantime::format_rfc3339_micros(arrived).to_string(),
    });
    if let Some(read) = read {
        event["objectRef"] = object_reference(read);
    }
    event
}

/// The one that the client chose, or a new one.
pub fn audit_id(request: &Parts) -> HeaderValue {
    let given = request.headers.get(AUDIT_ID).filter(|id| !id.is_empty());
    given.cloned().unwrap_or_else(|| {
        let id = uuid::Builder::from_random_bytes(rand::random()).into_uuid();
        id.to_string().try_into().expect("it is a UUID")
    })
}

/// The way that a request has come, as kube-apiserver gives it. Only those of the peer are verified.
fn source_addresses(
    forwarded_for: Option<&str>,
    real_ip: Option<&str>,
    peer: &Peer,
) -> Vec<IpAddr> {
    let parse = |text: &str| Some(text.trim().parse::<IpAddr>().ok()?.to_canonical());
    let forwarded = forwarded_for.unwrap_or_default().split(',');
    let mut addresses = Vec::from_iter(forwarded.filter_map(parse));
    let real_ip = real_ip.and_then(parse).filter(|it| !addresses.contains(it));
    addresses.extend(real_ip);
    addresses.pop_if(|last| peer.route().next() == Some(*last));
    addresses.extend(peer.route());
    addresses
}

fn object_reference(read: &Attributes) -> Value {
    let members = [
        ("resource", &read.plural),
        ("namespace", &read.namespace),
        ("name", &read.name),
        ("apiGroup", &read.group),
        ("apiVersion", &read.version),
    ];
    let named = members.into_iter().filter(|(_, value)| !value.is_empty());
    named.map(|(key, value)| (key, value.as_str())).collect()
}

/// The same for any request and any spelling of its path. [`Attributes`] knows only what a gateway may answer.
fn object_named_by(path: &str) -> Option<Value> {
    let segments = path.split_terminator('/').skip(1);
    let segments = Vec::from_iter(segments.map(|it| percent_decode_str(it).decode_utf8_lossy()));
    let segments = Vec::from_iter(segments.iter().map(|it| &**it));
    let (group, version, rest) = match &segments[..] {
        ["api", version, rest @ ..] => ("", *version, rest),
        ["apis", group, version, rest @ ..] => (*group, *version, rest),
        _ => return None,
    };
    let rest = rest.strip_prefix(&["watch"]).unwrap_or(rest);
    let (namespace, rest) = match rest {
        ["namespaces", name] | ["namespaces", name, "status"] => (*name, rest),
        ["namespaces", namespace, rest @ ..] => (*namespace, rest),
        _ => ("", rest),
    };
    let mut named = object_reference(&Attributes {
        group: group.into(),
        version: version.into(),
        namespace: namespace.into(),
        plural: (*rest.first()?).into(),
        name: rest.get(1).copied().unwrap_or_default().into(),
        ..Attributes::default()
    });
    if let Some(subresource) = rest.get(2) {
        named["subresource"] = (*subresource).into();
    }
    Some(named)
}

impl Account for Audited {
    fn charge(&self, usage: Usage) {
        self.sent(usage.bytes);
    }

    fn concerns(&self, resource: &str) {
        self.resource.get_or_init(|| resource.into());
    }

    fn answered(&self, code: u16, _: Option<&str>) {
        // gRPC's own table of the HTTP status for each of its codes.
        const OF_GRPC: [u16; 17] = [
            200, 499, 500, 400, 504, 404, 409, 403, 429, 400, 409, 400, 501, 500, 503, 500, 401,
        ];
        let code = OF_GRPC.get(usize::from(code)).map_or(code, |it| *it);
        self.code.store(code, Relaxed);
        if self.owes_start.swap(false, Relaxed) && code < 300 {
            self.log_stage("ResponseStarted");
        }
    }
}

impl Audited {
    fn sent(&self, bytes: usize) {
        // A gRPC stream has its code only at its end.
        if bytes > 0 && self.code.load(Relaxed) == 0 {
            self.answered(200, None);
        }
        self.sent_bytes.fetch_add(bytes, Relaxed);
    }

    fn log_stage(&self, stage: &str) {
        let code = match self.code.load(Relaxed) {
            0 => CLIENT_LEFT,
            code => code,
        };
        let mut outcome = json!({
            "stage": stage,
            "stageTimestamp": humantime::format_rfc3339_micros(SystemTime::now()).to_string(),
            "responseStatus": {"metadata": {}, "code": code},
        });
        if self.is_allowed && code != 403 {
            outcome["annotations"]["authorization.k8s.io/decision"] = "allow".into();
        }
        if stage == "ResponseComplete" {
            outcome["annotations"][SIZE] = self.sent_bytes.load(Relaxed).to_string().into();
        }
        if let Some(resource) = self.resource.get() {
            outcome["objectRef"] = json!({"resource": resource});
        }
        let members = self.event.strip_suffix('}').expect("it is an object");
        let line = format!("{members},{}\n", &outcome.to_string()[1..]);
        let bytes = u32::try_from(line.len()).unwrap_or(u32::MAX);
        let room = self.log.room.clone().try_acquire_many_owned(bytes);
        if !room.is_ok_and(|room| self.log.queue.send(Entry::Line(line.into(), room)).is_ok()) {
            self.log.lost.inc();
        }
    }
}

impl Drop for Audited {
    fn drop(&mut self) {
        self.log_stage("ResponseComplete");
    }
}

fn append_to(path: &Path) -> std::io::Result<File> {
    OpenOptions::new()
        .append(true)
        .create(true)
        .mode(0o600)
        .open(path)
}

/// Whether a write that failed has left half a line at the end of a file.
fn ends_inside_line(path: &Path) -> std::io::Result<bool> {
    let (about, mut last) = (std::fs::metadata(path)?, *b"\n");
    if about.is_file() && about.len() > 0 {
        File::open(path)?.read_exact_at(&mut last, about.len() - 1)?;
    }
    Ok(last != *b"\n")
}

/// The file is opened for each write, so that another program can rotate it too, by moving it away.
fn keep_writing(
    path: Option<PathBuf>,
    rotation: Rotation,
    events: &Receiver<Entry>,
    lost: &Counter,
) {
    let (mut is_failing, mut is_rotation_failing) = (false, false);
    while let Ok(first) = events.recv() {
        let waiting = events.try_iter().take(MAX_EVENTS_PER_WRITE);
        let mut text = String::new();
        let (mut lines, mut flushes) = (Vec::new(), Vec::new());
        for entry in std::iter::once(first).chain(waiting) {
            match entry {
                Entry::Line(line, room) => {
                    text.push_str(&line);
                    lines.push(room);
                }
                Entry::Flush(flushed) => flushes.push(flushed),
            }
        }
        if let Some(path) = &path {
            // Events are worth more than the limit, so they are written all the same.
            let rotated = rotation.make_room(path, text.len(), SystemTime::now());
            if let (Err(error), false) = (&rotated, is_rotation_failing) {
                tracing::warn!(%error, "cannot rotate the audit log");
            }
            is_rotation_failing = rotated.is_err();
        }
        if (path.as_deref()).map_or(is_failing, |it| ends_inside_line(it).unwrap_or(false)) {
            text.insert(0, '\n');
        }
        let written = match &path {
            Some(path) => append_to(path).and_then(|mut file| file.write_all(text.as_bytes())),
            None => std::io::stdout().write_all(text.as_bytes()),
        };
        if let Err(error) = &written {
            lost.inc_by(lines.len() as u64);
            if !is_failing {
                tracing::warn!(%error, "cannot write the audit log");
            }
        }
        is_failing = written.is_err();
    }
}

#[tokio::test]
async fn a_flush_includes_the_requests_that_are_still_being_cut_off() {
    let (queue, entries) = channel();
    let log = AuditLog {
        queue,
        ..AuditLog::open(None, Rotation::default(), Counter::default()).unwrap()
    };
    let request = log.audited(&json!({"verb": "list"}), true);
    let mut flushing = Box::pin(log.flush());
    assert!(futures::poll!(&mut flushing).is_pending());
    drop(request);
    assert!(matches!(entries.try_recv(), Ok(Entry::Line(..))));
}
