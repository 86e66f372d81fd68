//! Finds out which of kube-apiserver's authorizers the cache may apply itself, and which tokens it
//! may verify.
//!
//! Only kube-apiserver's own flags prove that. A probe does not, since a webhook may deny just the
//! read that was not tried. Flags are fixed for the life of a process, so they hold for as long as
//! the connection on which they were read is open. journal/local-rules.md has the other options.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::join_all;
use http_body_util::BodyExt;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep, timeout};

use super::service_accounts::{KEYS_PATH, Verifier};
use crate::Authorizer;
use crate::apiservers::{ApiServers, Connection, Query, Server};

/// How soon a closed connection is replaced. Reads are reviewed in between.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY: Duration = Duration::from_millis(200);
/// The right to see the flags may be granted later, and a connection that is idle gets closed.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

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

/// What a kube-apiserver's `/flagz` says about its authorizers.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Flags {
    proven: LocalRules,
    /// The flag that decides, for people.
    deciding: String,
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

/// The latest answer of one kube-apiserver.
struct Finding {
    connection: Arc<Connection>,
    /// None if it does not show them, as by default before 1.36.
    flags: Option<Flags>,
    /// None unless its flags and its keys prove which service accounts' tokens it accepts.
    verifier: Option<Arc<Verifier>>,
}

pub struct Authorizers {
    /// The operator's word, which counts for a kube-apiserver that does not show its flags.
    declared: LocalRules,
    servers: Arc<ApiServers>,
    /// By URL.
    findings: RwLock<BTreeMap<String, Finding>>,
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
        let rules_of = |it: &Finding| it.flags.as_ref().map_or(self.declared, |it| it.proven);
        // Another process may have taken the place of one whose connection has closed.
        let former_rules_of = |it: &Finding| rules_of(it).and(self.declared);
        let running = self.servers.all().filter_map(|server| {
            let finding = findings.get(&server.url);
            match finding.filter(|it| !it.connection.sender.is_closed()) {
                Some(finding) => Some(rules_of(finding)),
                None => (server.is_ready.load(Relaxed))
                    .then(|| finding.map(former_rules_of).unwrap_or_default()),
            }
        });
        let former = findings.values().map(former_rules_of);
        let rules = running.reduce(LocalRules::and);
        (rules.or_else(|| former.reduce(LocalRules::and))).unwrap_or_default()
    }

    /// That of the kube-apiservers that are running now, if they all have the same.
    pub fn token_verifier(&self) -> Option<Arc<Verifier>> {
        let findings = self.findings.read();
        let running = findings
            .values()
            .filter(|it| !it.connection.sender.is_closed());
        let mut verifiers = running.map(|finding| &finding.verifier);
        let first = verifiers.next()?;
        verifiers
            .all(|other| other == first)
            .then(|| first.clone())?
    }

    /// Why `--authorization-mode` is refused, if it is.
    pub fn refusal(&self) -> Option<String> {
        let findings = self.findings.read();
        let mut each = findings.iter();
        each.find_map(|(url, finding)| self.refusal_by(url, finding.flags.as_ref()?))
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
        let each = self
            .servers
            .all()
            .map(|server| self.keep_reading_one(server));
        join_all(each).await;
    }

    async fn keep_reading_one(&self, server: &Server) {
        loop {
            let asked = timeout(ANSWER_TIMEOUT, ask(server)).await;
            let finding = match asked.context("it does not answer").flatten() {
                Ok(finding) => finding,
                Err(why) => {
                    tracing::debug!(server.url, %why, "cannot read kube-apiserver's flags");
                    sleep(RETRY).await;
                    continue;
                }
            };
            let (sender, flags) = (finding.connection.sender.clone(), finding.flags.clone());
            let earlier = self.findings.write().insert(server.url.clone(), finding);
            if earlier.is_none_or(|earlier| earlier.flags != flags) {
                self.log(&server.url, flags.as_ref());
            }
            let due = Instant::now() + ASK_AGAIN_AFTER;
            while !sender.is_closed() && Instant::now() < due {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    fn log(&self, url: &str, flags: Option<&Flags>) {
        match flags {
            Some(flags) if let Some(why) = self.refusal_by(url, flags) => tracing::error!("{why}"),
            Some(Flags { proven, deciding }) => {
                tracing::info!(url, deciding, ?proven, "read kube-apiserver's authorizers")
            }
            None => tracing::info!(
                url,
                declared = ?self.declared,
                "kube-apiserver does not show its /flagz, so only --authorization-mode spares it a review for each read"
            ),
        }
    }
}

async fn ask(server: &Server) -> anyhow::Result<Finding> {
    let query = Query::get("/flagz", "text/plain");
    let (response, connection) = server.open_stream(query).await?;
    let status = response.status();
    let page = response.into_body().collect().await?.to_bytes();
    let page = match status.as_u16() {
        200 => String::from_utf8_lossy(&page),
        403 | 404 => "".into(),
        _ => bail!("/flagz gives {status}"),
    };
    let mut verifier = Verifier::from_flags(|name| flag(&page, name));
    if let Some(known) = &mut verifier {
        match server
            .ask_on(&connection, Query::get(KEYS_PATH, "*/*"))
            .await
            .and_then(|it| it.json())
        {
            Ok(keys) => known.keys = keys,
            Err(why) => {
                tracing::debug!(server.url, %why, "cannot read the keys of service accounts' tokens")
            }
        }
    }
    Ok(Finding {
        connection,
        flags: Flags::parse(&page),
        verifier: verifier.map(Arc::new),
    })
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
