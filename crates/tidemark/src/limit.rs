//! `tidemark limit`: caps a client that `tidemark top` has shown.

use std::fs::OpenOptions;
use std::io::{Read, Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use tidemark_clients::{OTHERS, RATE_ANNOTATION, Rule, parse_limits};

use crate::config::REQUEST;
use crate::manifest::{DEFAULT_DATA_DIR, LIMITS_FILE_NAME};

#[derive(clap::Args)]
pub struct Options {
    /// The file to add the limit to, which the caches have as --limits [default: that of --cluster]
    #[arg(long, value_name = "FILE")]
    limits: Option<PathBuf>,
    /// Data directory of a `tidemark up`
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DATA_DIR)]
    cluster: PathBuf,
    #[command(flatten, next_help_heading = REQUEST)]
    rule: Rule,
    /// For caches in front of kube-apiserver: print, for kubectl, a FlowSchema that lets the users or
    /// the groups begin one list or watch at a time at each server
    #[arg(long, help_heading = REQUEST)]
    flow_schema: bool,
}

pub fn run(options: Options) -> anyhow::Result<()> {
    let rule = &options.rule;
    rule.check()?;
    ensure!(
        !rule.users.iter().any(|user| user == OTHERS),
        "{OTHERS} stands for many users: name their --group or --user-agent"
    );
    if options.flow_schema {
        let supported = Rule {
            users: rule.users.clone(),
            groups: rule.groups.clone(),
            requests_per_second: rule.requests_per_second,
            ..Rule::default()
        };
        ensure!(
            *rule == supported && (rule.users.is_empty() || rule.groups.is_empty()),
            "--flow-schema takes either --user or --group, and no other limit than --requests-per-second"
        );
        return Ok(writeln!(stdout(), "{:#}", flow_schema(rule)?)?);
    }
    ensure!(
        rule.priority.is_some()
            || rule.requests_per_second.is_some()
            || rule.bytes_per_second.is_some(),
        "give --requests-per-second, --bytes-per-second or --priority, or --flow-schema in front of kube-apiserver"
    );
    let mut directory = options.cluster;
    // Other commands take the path of cluster.json too.
    if directory.is_file() {
        directory.pop();
    }
    let path = (options.limits).unwrap_or_else(|| directory.join(LIMITS_FILE_NAME));
    let shown = path.display();
    // A new file would be one that no cache reads.
    let mut file = (OpenOptions::new().read(true).append(true).open(&path))
        .with_context(|| format!("cannot open {shown} (name the caches' file with --limits)"))?;
    let mut text = String::new();
    file.read_to_string(&mut text)?;
    let entry = entry(rule)?;
    let rules = parse_limits(&(text + &entry)).with_context(|| format!("cannot use {shown}"))?;
    file.write_all(entry.as_bytes())?;
    let (line, _) = rules.last().expect("one was added");
    Ok(writeln!(
        stdout(),
        "added at line {line} of {shown}; caches that read this file apply it within a second"
    )?)
}

fn entry(rule: &Rule) -> anyhow::Result<String> {
    // A size would be written rounded, and in other units than were given.
    let without_size = Rule {
        bytes_per_second: None,
        ..rule.clone()
    };
    let size = (rule.bytes_per_second).map(|size| format!("bytes-per-second = {}\n", size.0));
    let (rest, size) = (toml::to_string(&without_size)?, size.unwrap_or_default());
    Ok(format!("\n[[limit]]\n{rest}{size}"))
}

/// Gets and writes are left alone, since a leader keeps its lease with them.
fn flow_schema(rule: &Rule) -> anyhow::Result<Value> {
    let names = [&rule.users[..], &rule.groups].concat();
    ensure!(
        !names.iter().any(|name| name.contains('*')),
        "--flow-schema takes whole names, with no *"
    );
    let words = names.join("-").to_ascii_lowercase();
    let words = words.split(|it: char| !it.is_ascii_alphanumeric());
    let words = Vec::from_iter(
        ["limit"]
            .into_iter()
            .chain(words.filter(|it| !it.is_empty())),
    );
    let name = format!("{:.253}", words.join("-"));
    let name = name.trim_end_matches('-');
    let users = (rule.users.iter()).map(|it| json!({"kind": "User", "user": {"name": it}}));
    let groups = (rule.groups.iter()).map(|it| json!({"kind": "Group", "group": {"name": it}}));
    let level = json!({"type": "Limited", "limited": {
        "nominalConcurrencyShares": 0, "borrowingLimitPercent": 0,
        "limitResponse": {"type": "Reject"},
    }});
    let schema = json!({
        // After Kubernetes' schemas for probes, leader election and heartbeats, and before its others.
        "matchingPrecedence": 450,
        "priorityLevelConfiguration": {"name": name},
        "distinguisherMethod": {"type": "ByUser"},
        "rules": [{
            "subjects": Vec::from_iter(users.chain(groups)),
            "resourceRules": [{
                "verbs": ["list", "watch"], "apiGroups": ["*"], "resources": ["*"],
                "namespaces": ["*"], "clusterScope": true,
            }],
        }],
    });
    let mut items = [("PriorityLevelConfiguration", level), ("FlowSchema", schema)].map(|(kind, spec)| {
        json!({"apiVersion": "flowcontrol.apiserver.k8s.io/v1", "kind": kind, "metadata": {"name": name}, "spec": spec})
    });
    if let Some(rate) = rule.requests_per_second {
        items[0]["metadata"]["annotations"] = json!({RATE_ANNOTATION: rate.to_string()});
    }
    Ok(json!({"apiVersion": "v1", "kind": "List", "items": items}))
}
