//! Counts each call when it ends, by its method, its resource and its status code.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tidemark_kv::directory_of;
use tidemark_net::{FlowId, Meter};
use tonic::{Code, Status};

/// Clients choose their keys, so any further resources are counted together as "other".
const MAX_RESOURCES: usize = 512;
/// A group's name and a kind's, at their longest.
const MAX_RESOURCE_BYTES: usize = 253 + 1 + 63;

/// The names that gRPC's Go libraries, and so etcd's dashboards, use for the codes, in their order.
const CODES: [&str; 17] = [
    "OK",
    "Canceled",
    "Unknown",
    "InvalidArgument",
    "DeadlineExceeded",
    "NotFound",
    "AlreadyExists",
    "PermissionDenied",
    "ResourceExhausted",
    "FailedPrecondition",
    "Aborted",
    "OutOfRange",
    "Unimplemented",
    "Internal",
    "Unavailable",
    "DataLoss",
    "Unauthenticated",
];

/// Every resource seen so far. The names are never freed, which [`MAX_RESOURCES`] makes harmless.
static RESOURCES: RwLock<BTreeSet<&str>> = RwLock::new(BTreeSet::new());

pub type Responses = Family<[(&'static str, &'static str); 3], Counter>;

/// What is known of one call. It is counted on drop, as cancelled unless it was given a code.
pub struct Tally {
    responses: Responses,
    method: &'static str,
    resource: OnceLock<&'static str>,
    code: OnceLock<Code>,
    meter: OnceLock<Meter>,
}

impl Tally {
    pub fn new(responses: Responses, method: &'static str) -> Self {
        Self {
            responses,
            method,
            resource: OnceLock::new(),
            code: OnceLock::new(),
            meter: OnceLock::new(),
        }
    }

    /// Notes the first key that the call names, once the caller's rights have been checked.
    pub fn concerns(&self, key: &[u8]) {
        self.resource.get_or_init(|| {
            let resource = resource_of(key).unwrap_or("other");
            self.meter().concerns(resource);
            resource
        });
    }

    /// Call once the caller is known.
    pub fn set_meter(&self, meter: Meter) {
        _ = self.meter.set(meter);
    }

    pub fn meter(&self) -> &Meter {
        self.meter.get_or_init(|| FlowId::SERVER.into())
    }

    pub fn ends_with(&self, error: Option<&Status>) {
        let code = error.map_or(Code::Ok, Status::code);
        if self.code.set(code).is_ok() {
            self.meter()
                .answered(code as u16, error.map(Status::message));
        }
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        let code = self.code.take().unwrap_or(Code::Cancelled);
        let labels = [
            ("method", self.method),
            ("resource", self.resource.take().unwrap_or_default()),
            ("code", CODES[code as usize]),
        ];
        self.responses.get_or_create(&labels).inc();
    }
}

/// `pods` for a key under `/registry/pods/`, or `example.com/widgets` for a kind in a group.
fn resource_of(key: &[u8]) -> Option<&'static str> {
    let name = directory_of(key)
        .strip_prefix(b"/registry/")?
        .strip_suffix(b"/")?;
    let name = str::from_utf8(name).ok()?;
    if let Some(known) = RESOURCES.read().get(name) {
        return Some(known);
    }
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-/".contains(&byte);
    if name.len() > MAX_RESOURCE_BYTES || !name.bytes().all(is_plain) {
        return None;
    }
    let mut resources = RESOURCES.write();
    if resources.len() < MAX_RESOURCES && !resources.contains(name) {
        resources.insert(name.to_owned().leak());
    }
    resources.get(name).copied()
}
