//! Finds out which of kube-apiserver's authorizers the cache may apply itself, and which tokens it
//! may verify.
//!
//! Only kube-apiserver's own word proves that. A probe does not, since a webhook may deny just the
//! read that was not tried. Flags are fixed for the life of a process, so they hold for as long as
//! the connection on which they were read is open. One address can lead to several processes, so it
//! is dialled again and again. journal/local-rules.md has the other options.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::bail;
use futures::future::join_all;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep, timeout_at};

use super::hidden_flags;
use super::service_accounts::{KEYS_PATH, Verifier};
use crate::Authorizer;
use crate::apiservers::{ApiServers, Connection, Lane, Query, Server};

/// A closed connection is replaced at once, since reads are reviewed in between, but no more often than this.
const LEAST_DIAL_PAUSE: Duration = Duration::from_millis(20);
const RETRY: Duration = Duration::from_millis(200);
/// Each new connection shows which process answers now, and which client authorities it trusts.
const DIAL_INTERVAL: Duration = Duration::from_secs(2);
/// The right to see the flags may be granted later, and the keys of tokens may change.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// A process that no new connection has reached for this long has left its balancer.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// The authorizers whose yes is kube-apiserver's yes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LocalRules {
    pub node: bool,
    pub rbac: bool,
}

impl LocalRules {
    fn and(self, other: Self) -> Self {
        Self {
            node: self.node && other.node,
            rbac: self.rbac && other.rbac,
        }
    }
}

/// What a kube-apiserver says about its authorizers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Flags {
    pub proven: LocalRules,
    /// The flag that decides, for people.
    pub deciding: String,
}

impl Flags {
    fn parse(page: &str) -> Option<Self> {
        let value = |name| flag(page, name);
        if !value("authorization-config")?.is_empty() {
            return Some(Self {
                proven: LocalRules::default(),
                deciding: "--authorization-config, which can gain a webhook at any time".into(),
            });
        }
        let modes = value("authorization-mode")?.trim_matches(['[', ']']);
        // The first authorizer with an opinion decides, and these never deny.
        let never_denies =
            |mode: &&str| ["Node", "RBAC", "ABAC", "AlwaysAllow", "AlwaysDeny"].contains(mode);
        let first = Vec::from_iter(modes.split(',').take_while(never_denies));
        let has = |mode| first.contains(&mode) || first.contains(&"AlwaysAllow");
        (!modes.is_empty()).then(|| Self {
            proven: LocalRules {
                node: has("Node"),
                rbac: has("RBAC"),
            },
            deciding: format!("--authorization-mode={modes}"),
        })
    }
}

/// A flag's value on the page `/flagz`, which picks one of several separators at random.
fn flag<'a>(page: &'a str, name: &str) -> Option<&'a str> {
    let mut rests = page.lines().filter_map(|line| line.strip_prefix(name));
    rests.find_map(|rest| Some(rest.strip_prefix([':', '=', ' '])?.trim()))
}

/// The latest answer of one kube-apiserver process.
#[derive(Clone)]
struct Finding {
    /// The newest one that has led to it.
    connection: Arc<Connection>,
    reached: Instant,
    asked: Instant,
    flags: Flags,
    hides_flags: bool,
    /// If it hides its flags, what its metrics have shown in their place.
    in_metrics: Option<Flags>,
    /// None unless its flags and its keys prove which service accounts' tokens it accepts.
    verifier: Option<Arc<Verifier>>,
}

impl Finding {
    /// Another process may have taken the place of one whose connection has closed.
    fn holds(&self) -> bool {
        !self.connection.sender.is_closed()
    }
}

pub struct Authorizers {
    /// The operator's word, for a kube-apiserver that hides its flags. It counts as far as its metrics agree.
    declared: LocalRules,
    servers: Arc<ApiServers>,
    /// By URL, one for each process behind it. The one that was reached last comes last.
    findings: RwLock<BTreeMap<String, Vec<Finding>>>,
}

impl Authorizers {
    pub fn new(declared: &[Authorizer], servers: Arc<ApiServers>) -> Self {
        Self {
            declared: LocalRules {
                node: declared.contains(&Authorizer::Node),
                rbac: declared.contains(&Authorizer::Rbac),
            },
            servers,
            findings: RwLock::default(),
        }
    }

    /// The rules that hold at every kube-apiserver that is running now.
    pub fn local_rules(&self) -> LocalRules {
        let findings = self.findings.read();
        let is_unknown = |server: &Server| {
            let latest = findings.get(&server.url).and_then(|each| each.last());
            server.is_ready.load(Relaxed) && !latest.is_some_and(Finding::holds)
        };
        if self.servers.all().any(is_unknown) {
            return LocalRules::default();
        }
        let running = findings.values().flatten().filter(|it| it.holds());
        let rules = running.map(|it| it.flags.proven).reduce(LocalRules::and);
        rules.unwrap_or_default()
    }

    /// That of the kube-apiservers that are running now, if they all have the same.
    pub fn token_verifier(&self) -> Option<Arc<Verifier>> {
        let findings = self.findings.read();
        let running = findings.values().flatten().filter(|it| it.holds());
        let mut verifiers = running.map(|finding| &finding.verifier);
        let first = verifiers.next()?;
        verifiers
            .all(|other| other == first)
            .then(|| first.clone())?
    }

    /// Whether a running kube-apiserver hides its flags, and the operator has not named its authorizers.
    pub fn are_undeclared_and_hidden(&self) -> bool {
        let findings = self.findings.read();
        let mut running = findings.values().flatten().filter(|it| it.holds());
        self.declared == LocalRules::default() && running.any(|it| it.hides_flags)
    }

    /// Why `--authorization-mode` is refused, if it is.
    pub fn refusal(&self) -> Option<String> {
        let findings = self.findings.read();
        let mut each = findings.iter();
        each.find_map(|(url, processes)| {
            let mut running = processes.iter().filter(|it| it.holds());
            running.find_map(|it| self.refusal_by(url, &it.flags))
        })
    }

    fn refusal_by(&self, url: &str, flags: &Flags) -> Option<String> {
        (self.declared.and(flags.proven) != self.declared).then(|| {
            let deciding = &flags.deciding;
            format!(
                "--authorization-mode is refused, because {url} runs with {deciding}; remove it"
            )
        })
    }

    /// Reads the flags of each kube-apiserver, and again whenever it may have restarted.
    pub async fn keep_reading(self: Arc<Self>) {
        // With no copy of the store there are no local rules, whatever the flags say.
        if self.servers.is_api_only() {
            return;
        }
        let each = self
            .servers
            .all()
            .map(|server| self.keep_reading_one(server));
        join_all(each).await;
    }

    async fn keep_reading_one(&self, server: &Server) {
        loop {
            let finding = match self.find(server).await {
                Ok(finding) => finding,
                Err(why) => {
                    tracing::debug!(server.url, %why, "cannot read kube-apiserver's flags");
                    sleep(RETRY).await;
                    continue;
                }
            };
            self.enter(server, finding.clone());
            let next_dial = finding.reached + DIAL_INTERVAL;
            let closed = timeout_at(next_dial, finding.connection.closed());
            _ = tokio::join!(closed, sleep(LEAST_DIAL_PAUSE));
        }
    }

    /// What is true of the process that a new connection leads to.
    async fn find(&self, server: &Server) -> anyhow::Result<Finding> {
        let connection = server.new_connection(Lane::Own).await?;
        let earlier = self.findings.read().get(&server.url).and_then(|each| {
            let is_same = |it: &&Finding| it.connection.process == connection.process;
            each.iter().find(is_same).cloned()
        });
        let in_metrics = earlier.as_ref().and_then(|it| it.in_metrics.clone());
        match earlier.filter(|it| it.holds() && it.asked.elapsed() < ASK_AGAIN_AFTER) {
            Some(earlier) => Ok(Finding {
                connection,
                reached: Instant::now(),
                ..earlier
            }),
            None => self.ask(server, connection, in_metrics).await,
        }
    }

    fn enter(&self, server: &Server, finding: Finding) {
        let mut findings = self.findings.write();
        let each = findings.entry(server.url.clone()).or_default();
        let known = each.len();
        let is_same = |it: &mut Finding| it.connection.process == finding.connection.process;
        let earlier = each.extract_if(.., is_same).next();
        each.retain(|it| it.reached.elapsed() < FORGET_AFTER);
        // Otherwise reviews would go on being decided by a process that no other client reaches.
        if known > 0 && (earlier.is_none() || each.len() + 1 < known) {
            server.retire_callers_connections();
        }
        if earlier.is_none_or(|earlier| earlier.flags != finding.flags) {
            let (url, Flags { proven, deciding }) = (&server.url, &finding.flags);
            match self.refusal_by(url, &finding.flags) {
                Some(why) => tracing::error!("{why}"),
                None => tracing::info!(url, deciding, ?proven, "read kube-apiserver's authorizers"),
            }
        }
        each.push(finding);
    }

    async fn ask(
        &self,
        server: &Server,
        connection: Arc<Connection>,
        mut in_metrics: Option<Flags>,
    ) -> anyhow::Result<Finding> {
        let answer = (server.ask_on(&connection, Query::get("/flagz", "text/plain"))).await?;
        let page = match answer.status.as_u16() {
            200 => String::from_utf8_lossy(&answer.body),
            403 | 404 => "".into(),
            status => bail!("/flagz gives {status}"),
        };
        let mut verifier = Verifier::from_flags(|name| flag(&page, name));
        if let Some(known) = &mut verifier {
            let keys = server.ask_on(&connection, Query::get(KEYS_PATH, "*/*"));
            match keys.await.and_then(|it| it.json()) {
                Ok(keys) => known.keys = keys,
                Err(why) => {
                    tracing::debug!(server.url, %why, "cannot read the keys of service accounts' tokens")
                }
            }
        }
        let shown = Flags::parse(&page);
        if shown.is_none() && in_metrics.is_none() && self.declared != LocalRules::default() {
            in_metrics = hidden_flags::infer(server, &connection).await?;
        }
        Ok(Finding {
            connection,
            reached: Instant::now(),
            asked: Instant::now(),
            hides_flags: shown.is_none(),
            flags: shown.unwrap_or_else(|| self.hidden_flags(in_metrics.clone())),
            in_metrics,
            verifier: verifier.map(Arc::new),
        })
    }

    fn hidden_flags(&self, in_metrics: Option<Flags>) -> Flags {
        let deciding = match self.declared == LocalRules::default() {
            true => "hidden flags, so only --authorization-mode spares it a review for each read",
            false => "hidden flags, which only a user with exactly rights.yaml's rights can check",
        };
        let mut flags = in_metrics.unwrap_or_else(|| Flags {
            proven: LocalRules::default(),
            deciding: deciding.into(),
        });
        flags.proven = flags.proven.and(self.declared);
        flags
    }
}

#[test]
fn only_the_authorizers_before_one_that_can_deny_are_proven() {
    for separator in [":", ": ", "=", " "] {
        for (config, modes, expected) in [
            ("", "[Node,RBAC]", Some((true, true))),
            ("", "[RBAC]", Some((false, true))),
            ("", "[Node,RBAC,Webhook]", Some((true, true))),
            ("", "[Node,Webhook,RBAC]", Some((true, false))),
            ("", "[Webhook,Node,RBAC]", Some((false, false))),
            ("", "[Invented,Node,RBAC]", Some((false, false))),
            ("", "[AlwaysAllow]", Some((true, true))),
            ("/etc/authorizers.yaml", "[]", Some((false, false))),
            ("", "[]", None),
        ] {
            let page = format!(
                "authorization-config-poll{separator}1s\nauthorization-config{separator}{config}\n\
                 authorization-mode{separator}{modes}\n"
            );
            let proven = Flags::parse(&page).map(|it| (it.proven.node, it.proven.rbac));
            assert_eq!(proven, expected, "{page}");
        }
    }
    assert_eq!(Flags::parse("another format"), None);
}
