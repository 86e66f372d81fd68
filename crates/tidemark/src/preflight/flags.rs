//! Finds kube-apiserver's flags, and says what they mean for a cache.

use std::collections::BTreeMap;

use http::StatusCode;
use serde_json::Value;
use tidemark_gateway::checks::{Client, status_of};

use super::Findings;

const STATIC_PODS: &str =
    "/api/v1/namespaces/kube-system/pods?labelSelector=component%3Dkube-apiserver";

/// The flags that have a value, without their dashes.
pub struct Flags {
    values: BTreeMap<String, String>,
    /// Whether a cache will find them too.
    are_at_flagz: bool,
}

impl Flags {
    /// `None` if kube-apiserver hides them, as a managed one does.
    pub async fn read(apiserver: &Client) -> anyhow::Result<Option<Self>> {
        let is_hidden = |why| {
            matches!(
                status_of(why),
                Some(StatusCode::NOT_FOUND | StatusCode::FORBIDDEN)
            )
        };
        match &apiserver.get_text("/flagz").await {
            Ok(page) => return Ok(Some(Self::of_page(page))),
            Err(why) => anyhow::ensure!(is_hidden(why), "{why:#}"),
        }
        let pods = apiserver.get_json(STATIC_PODS, "application/json").await?;
        Ok(Self::of_container(
            &pods["items"][0]["spec"]["containers"][0],
        ))
    }

    /// The page picks one of several separators at random, and puts lists in brackets.
    fn of_page(page: &str) -> Self {
        let pairs = page.lines().filter_map(|it| it.split_once([':', '=', ' ']));
        let pairs = pairs.map(|(name, value)| (name, value.trim().trim_matches(['[', ']'])));
        Self::new(pairs, true)
    }

    fn of_container(container: &Value) -> Option<Self> {
        let words = ["command", "args"].map(|name| container[name].as_array());
        let words = words.into_iter().flatten().flatten();
        let pairs = words.filter_map(|word| word.as_str()?.strip_prefix("--")?.split_once('='));
        Some(Self::new(pairs, false)).filter(|flags| !flags.values.is_empty())
    }

    fn new<'a>(pairs: impl Iterator<Item = (&'a str, &'a str)>, are_at_flagz: bool) -> Self {
        let set = pairs.filter(|(_, value)| !value.is_empty());
        Self {
            values: BTreeMap::from_iter(set.map(|(name, value)| (name.into(), value.into()))),
            are_at_flagz,
        }
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.values.get(name).map(String::as_str)
    }

    /// Names the settings that a cache needs because of these, and what it will do less well.
    pub fn advise(&self, findings: &mut Findings) {
        let modes = self.get("authorization-mode").unwrap_or_default();
        let is_local = |mode| ["Node", "RBAC"].contains(&mode);
        if self.get("authorization-config").is_some() {
            findings.note(
                "with --authorization-config, each read from a cache costs kube-apiserver a review",
            );
        } else if !self.are_at_flagz && modes.split(',').all(is_local) {
            findings.note(&format!("give each cache --authorization-mode {modes}, or each read costs kube-apiserver a review"));
        } else if !self.are_at_flagz || modes.starts_with("Webhook") {
            findings.note(&format!("with --authorization-mode={modes}, each read from a cache costs kube-apiserver a review"));
        }
        if let Some(prefix) = self
            .get("etcd-prefix")
            .filter(|it| it.trim_matches('/') != "registry")
        {
            findings.note(&format!(
                "give each cache --prefix {prefix}. Secrets are then forwarded"
            ));
        }
        if let Some(overrides) = self.get("etcd-servers-overrides") {
            findings.note(&format!(
                "the resources in --etcd-servers-overrides={overrides} are forwarded"
            ));
        }
        if self.get("audit-policy-file").is_some() {
            findings.note("give each cache --audit-log-path, since kube-apiserver does not see the reads that a cache answers");
        }
    }
}
