//! FlowSchemas and priority levels, and what kube-apiserver takes them to mean.

use std::collections::BTreeMap;

use serde::Deserialize;
use tidemark_clients::{RATE_ANNOTATION, is_request_rate};

use crate::attributes::Attributes;
use crate::caller::User;

/// kube-apiserver keeps its own objects as it made them for as long as this says "true".
const AUTO_UPDATE: &str = "apf.kubernetes.io/autoupdate-spec";

#[derive(Deserialize)]
pub struct Object<Spec> {
    pub metadata: Metadata,
    pub spec: Spec,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Metadata {
    pub name: String,
    pub resource_version: String,
    annotations: BTreeMap<String, String>,
}

impl Metadata {
    /// Kubernetes limits only seats, and through one seat a cache sends hundreds of lists a second.
    pub fn rate(&self) -> Result<Option<f64>, String> {
        let rate = self.annotations.get(RATE_ANNOTATION).map(|text| {
            let (name, rate) = (&self.name, text.parse().ok().filter(|it| is_request_rate(*it)));
            rate.ok_or_else(|| format!("the {RATE_ANNOTATION} of the priority level {name} does not apply: it must be 0, or from 0.001 to a billion, and not {text:?}"))
        });
        rate.transpose()
    }

    /// Whether the object is one of Kubernetes' defaults, and no operator has taken it over.
    pub fn is_default(&self) -> bool {
        (self.annotations.get(AUTO_UPDATE)).is_some_and(|it| it == "true")
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct FlowSchema {
    pub matching_precedence: i32,
    pub priority_level_configuration: Named,
    pub distinguisher_method: Option<Distinguisher>,
    #[serde(default)]
    rules: Vec<Rule>,
}

#[derive(Deserialize)]
pub struct Named {
    pub name: String,
}

#[derive(Deserialize)]
#[serde(tag = "type")]
pub enum Distinguisher {
    ByNamespace,
    #[serde(other)]
    ByUser,
}

/// Memory answers only requests for resources, so the rules for other paths are left out.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Rule {
    subjects: Vec<Subject>,
    resource_rules: Vec<ResourceRule>,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all_fields = "camelCase")]
enum Subject {
    User {
        user: Named,
    },
    Group {
        group: Named,
    },
    ServiceAccount {
        service_account: ServiceAccount,
    },
    #[serde(other)]
    Unknown,
}

#[derive(Deserialize)]
struct ServiceAccount {
    namespace: String,
    name: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct ResourceRule {
    verbs: Vec<String>,
    api_groups: Vec<String>,
    resources: Vec<String>,
    cluster_scope: bool,
    /// kube-apiserver writes null for none.
    namespaces: Option<Vec<String>>,
}

impl FlowSchema {
    pub fn matches(&self, user: &User, read: &Attributes) -> bool {
        self.rules.iter().any(|rule| {
            rule.subjects.iter().any(|it| it.matches(user))
                && rule.resource_rules.iter().any(|it| it.matches(read))
        })
    }
}

fn covers(pattern: &str, name: &str) -> bool {
    pattern == "*" || pattern == name
}

impl Subject {
    fn matches(&self, caller: &User) -> bool {
        match self {
            Self::User { user } => covers(&user.name, &caller.name),
            Self::Group { group } => group.name == "*" || caller.groups.contains(&group.name),
            Self::ServiceAccount { service_account } => {
                let account = caller.name.strip_prefix("system:serviceaccount:");
                (account.and_then(|it| it.split_once(':'))).is_some_and(|(namespace, name)| {
                    service_account.namespace == namespace && covers(&service_account.name, name)
                })
            }
            Self::Unknown => false,
        }
    }
}

impl ResourceRule {
    fn matches(&self, read: &Attributes) -> bool {
        let has = |patterns: &[String], name| patterns.iter().any(|it| covers(it, name));
        has(&self.verbs, read.verb.as_str())
            && has(&self.api_groups, &read.group)
            && has(&self.resources, &read.plural)
            && match &*read.namespace {
                "" => self.cluster_scope,
                namespace => has(self.namespaces.as_deref().unwrap_or_default(), namespace),
            }
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct PriorityLevel {
    /// `None` if the level is exempt.
    pub limited: Option<Shares>,
    exempt: Shares,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Shares {
    pub nominal_concurrency_shares: u32,
    lendable_percent: u32,
    borrowing_limit_percent: Option<u32>,
    limit_response: LimitResponse,
}

#[derive(Default, Deserialize)]
struct LimitResponse {
    /// `None` if the level rejects what it has no seat for.
    queuing: Option<Queuing>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Queuing {
    queues: usize,
    queue_length_limit: usize,
}

/// The most that a level may use, however idle the cache is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cap {
    pub seats: usize,
    /// How many requests may wait for them.
    pub waiting: usize,
}

impl PriorityLevel {
    fn shares(&self) -> &Shares {
        self.limited.as_ref().unwrap_or(&self.exempt)
    }

    /// The level's own part of `capacity` seats, and all that it could borrow from the rest of `all`.
    /// A level that queues and may borrow without a limit has no cap: it only takes its turn.
    pub fn cap(&self, all: &[Object<Self>], capacity: u64) -> Option<Cap> {
        let own = self.limited.as_ref()?;
        let queuing = own.limit_response.queuing.as_ref();
        if queuing.is_some() && own.borrowing_limit_percent.is_none() {
            return None;
        }
        let all = || all.iter().map(|level| level.spec.shares());
        let shares = |level: &Shares| u64::from(level.nominal_concurrency_shares);
        let total = all().map(shares).sum::<u64>().max(1);
        let nominal = |level: &Shares| (capacity * shares(level)).div_ceil(total);
        let part = |level: &Shares, percent| (nominal(level) * u64::from(percent) + 50) / 100;
        let lendable = |level: &Shares| part(level, level.lendable_percent);
        let on_offer = all().map(lendable).sum::<u64>() - lendable(own);
        let limit = (own.borrowing_limit_percent).map_or(u64::MAX, |percent| part(own, percent));
        Some(Cap {
            // Even a level with no seats runs one request at a time.
            seats: (nominal(own) + on_offer.min(limit)).max(1) as usize,
            waiting: queuing.map_or(0, |it| it.queues.saturating_mul(it.queue_length_limit)),
        })
    }
}
