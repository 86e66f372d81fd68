//! An audit log of what the cache answers itself, as kube-apiserver writes one at level Metadata.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::SystemTime;

use anyhow::Context;
use axum::body::Body;
use http::header::USER_AGENT;
use http::request::Parts;
use http::{HeaderName, HeaderValue, Response};
use prometheus_client::metrics::counter::Counter;
use serde_json::{Value, json};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::attributes::{Attributes, Verb};
use crate::visit::Visit;

pub const AUDIT_ID: HeaderName = HeaderName::from_static("audit-id");
/// About 100,000 events: twice the watches of a large fleet that comes back at once.
const MAX_QUEUED_BYTES: usize = 100 << 20;
/// As in kube-apiserver's log.
const MAX_USER_AGENT_BYTES: usize = 1024;
const MAX_EVENTS_PER_WRITE: usize = 1024;

#[derive(Clone)]
pub struct AuditLog {
    queue: Sender<Entry>,
    /// One permit for each byte that may still be queued.
    room: Arc<Semaphore>,
    lost: Counter,
    is_for_secrets_only: bool,
}

enum Entry {
    Line(Box<str>, OwnedSemaphorePermit),
    /// Dropped once the lines before it have been written.
    Flush(oneshot::Sender<()>),
}

/// A request whose response has begun. Dropping it logs that the response is complete.
pub struct Audited {
    log: AuditLog,
    /// The event as a JSON object, without its stage.
    event: String,
}

impl AuditLog {
    /// Without a path, reads of secrets still go to standard output. kube-apiserver never sees what
    /// the cache answers, so they would otherwise leave no trace.
    pub fn open(path: Option<&Path>, lost: Counter) -> anyhow::Result<Self> {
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
            .spawn(move || keep_writing(path, &events, &counter))?;
        Ok(Self {
            queue,
            room: Semaphore::new(MAX_QUEUED_BYTES).into(),
            lost,
            is_for_secrets_only,
        })
    }

    /// Waits until everything that was logged so far has been written.
    pub async fn flush(&self) {
        let (flushed, is_flushed) = oneshot::channel();
        _ = self.queue.send(Entry::Flush(flushed));
        _ = is_flushed.await;
    }

    /// Notes an answer or a refusal, and gives the response the event's ID. `None` if this log
    /// leaves such requests out.
    pub fn begin(&self, visit: &Visit, response: &mut Response<Body>) -> Option<Audited> {
        let Visit {
            peer,
            request,
            read,
            ..
        } = visit;
        let is_secret = read.is_some_and(|read| read.group.is_empty() && read.plural == "secrets");
        if self.is_for_secrets_only && !is_secret {
            return None;
        }
        let header = |name| {
            request
                .headers
                .get(name)
                .and_then(|value| value.to_str().ok())
        };
        let id_header = audit_id(request);
        let id = String::from_utf8_lossy(id_header.as_bytes()).into_owned();
        response.headers_mut().insert(AUDIT_ID, id_header);

        let agent = header(USER_AGENT.as_str()).unwrap_or_default();
        let agent = match agent.len() > MAX_USER_AGENT_BYTES {
            true => format!("{}...TRUNCATED", &agent[..MAX_USER_AGENT_BYTES]),
            false => agent.to_owned(),
        };
        let (forwarded_for, real_ip) = (header("x-forwarded-for"), header("x-real-ip"));
        let method = request.method.as_str().to_lowercase();
        let mut event = json!({
            "kind": "Event", "apiVersion": "audit.k8s.io/v1", "level": "Metadata", "auditID": id,
            "requestURI": request.uri.path_and_query().map(|uri| uri.as_str()),
            "verb": read.as_ref().map_or(&*method, |read| read.verb.as_str()),
            "user": visit.user.as_deref().map_or(json!({}), |user| json!(user)),
            "sourceIPs": source_addresses(forwarded_for, real_ip, peer.address.ip()),
            "userAgent": agent,
            "responseStatus": {"metadata": {}, "code": response.status().as_u16()},
            "requestReceivedTimestamp": humantime::format_rfc3339_micros(visit.arrived).to_string(),
        });
        if let Some(read) = read {
            event["objectRef"] = object_reference(read);
        }
        if visit.is_allowed {
            event["annotations"] = json!({"authorization.k8s.io/decision": "allow"});
        }
        let audited = Audited {
            log: self.clone(),
            event: event.to_string(),
        };
        if visit.verb() == Verb::Watch && response.status().is_success() {
            audited.log_stage("ResponseStarted");
        }
        Some(audited)
    }
}

/// The one that the client chose, or a new one.
pub fn audit_id(request: &Parts) -> HeaderValue {
    let given = request.headers.get(AUDIT_ID).filter(|id| !id.is_empty());
    given.cloned().unwrap_or_else(|| {
        let id = uuid::Builder::from_random_bytes(rand::random()).into_uuid();
        id.to_string().try_into().expect("it is a UUID")
    })
}

/// The way that a request has come, as kube-apiserver gives it. Only the last address is verified.
fn source_addresses(
    forwarded_for: Option<&str>,
    real_ip: Option<&str>,
    peer: IpAddr,
) -> Vec<IpAddr> {
    let parse = |text: &str| Some(text.trim().parse::<IpAddr>().ok()?.to_canonical());
    let forwarded = forwarded_for.unwrap_or_default().split(',');
    let mut addresses = Vec::from_iter(forwarded.filter_map(parse));
    let real_ip = real_ip.and_then(parse).filter(|it| !addresses.contains(it));
    addresses.extend(real_ip);
    if addresses.last() != Some(&peer.to_canonical()) {
        addresses.push(peer.to_canonical());
    }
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

impl Audited {
    fn log_stage(&self, stage: &str) {
        let now = humantime::format_rfc3339_micros(SystemTime::now());
        let members = self.event.strip_suffix('}').expect("it is an object");
        let line = format!("{members},\"stage\":\"{stage}\",\"stageTimestamp\":\"{now}\"}}\n");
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

/// The file is opened for each write, so that it can be rotated by moving it away.
fn keep_writing(path: Option<PathBuf>, events: &Receiver<Entry>, lost: &Counter) {
    let mut is_failing = false;
    while let Ok(first) = events.recv() {
        let waiting = events.try_iter().take(MAX_EVENTS_PER_WRITE);
        let is_torn =
            (path.as_deref()).map_or(is_failing, |it| ends_inside_line(it).unwrap_or(false));
        let mut text = String::from(if is_torn { "\n" } else { "" });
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
