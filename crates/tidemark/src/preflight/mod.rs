//! `tidemark preflight`: checks a control plane before anything is installed. It only reads.

mod etcd;
mod flags;
mod load;

use std::path::Path;

use anyhow::ensure;
use tidemark_gateway::checks::{Access, Client};

use self::flags::Flags;

const OLDEST_MINOR: u32 = 29;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    access: Access,
    /// Do not check that TLS ends at kube-apiserver, since the caches will have this flag too
    #[arg(long)]
    balancer_passes_tcp: bool,
}

/// Prints each finding as it is made.
#[derive(Default)]
struct Findings {
    problems: usize,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let (apiserver, mut findings) = (options.access.apiserver()?, Findings::default());
    let metrics = apiserver.get_text("/metrics").await?;
    ensure!(
        !metrics.contains("\ntidemark_build_info{"),
        "the kubeconfig leads to a cache: name a kube-apiserver with --apiserver"
    );
    let version = apiserver.get_json("/version", "application/json").await?;
    findings.check(check_release(
        version["gitVersion"].as_str().unwrap_or_default(),
    ));
    if !(metrics.lines()).any(|line| line.starts_with("process_start_time_seconds ")) {
        findings.problem("kube-apiserver hides the metric process_start_time_seconds, by which a cache notices its restarts. Take it out of --disabled-metrics");
    }
    findings.note(&load::describe(&metrics));

    let mode = match Flags::read(&apiserver).await? {
        Some(flags)
            if flags
                .get("client-ca-file")
                .is_none_or(|it| Path::new(it).exists()) =>
        {
            check_front_proxy(&apiserver, &flags, &mut findings).await;
            etcd::check(&flags, &mut findings).await;
            flags.advise(&mut findings);
            "Caches that read etcd fit this control plane: see docs/kubernetes.md."
        }
        Some(_) => {
            findings.note("kube-apiserver's certificates are not on this machine, so they and etcd were not checked");
            check_api_only(&options, &apiserver, &mut findings).await;
            "Run this again on a control-plane node. If you cannot, caches with only the Kubernetes API fit: see docs/managed-kubernetes.md."
        }
        None => {
            findings.note("kube-apiserver shows its flags neither at /flagz nor in a pod, so its certificates and etcd were not checked");
            check_api_only(&options, &apiserver, &mut findings).await;
            "On a managed cluster, caches with only the Kubernetes API fit: see docs/managed-kubernetes.md. On your own, turn on kube-apiserver's gate ComponentFlagz and run this again."
        }
    };
    let problems = findings.problems;
    ensure!(problems == 0, "problems to mend first: {problems}");
    println!("\n{mode}");
    Ok(())
}

fn check_release(release: &str) -> anyhow::Result<String> {
    let minor = (release.strip_prefix("v1.")).and_then(|rest| rest.split('.').next()?.parse().ok());
    ensure!(
        minor.is_some_and(|minor: u32| minor >= OLDEST_MINOR),
        "kube-apiserver is {release:?}, and a cache needs 1.{OLDEST_MINOR} or later. Upgrade Kubernetes"
    );
    Ok(format!("kube-apiserver {release} serves HTTP/2"))
}

async fn check_api_only(options: &Options, apiserver: &Client, findings: &mut Findings) {
    if !options.balancer_passes_tcp {
        let fact = "TLS from here ends at kube-apiserver. A pod's way may differ, and its cache checks that";
        findings.check((apiserver.check_where_tls_ends().await).map(|()| fact.into()));
    }
}

/// A cache speaks for its callers with this certificate, and is itself the user `tidemark` by it.
async fn check_front_proxy(apiserver: &Client, flags: &Flags, findings: &mut Findings) {
    let Some(authority) = flags.get("client-ca-file") else {
        return findings
            .problem("kube-apiserver has no --client-ca-file, which a cache needs as its --ca");
    };
    if !Path::new(authority).with_extension("key").exists() {
        findings.note(&format!("the key of {authority} is not beside it, so issue each cache's serving certificate where that key is kept"));
    }
    if flags.get("requestheader-group-headers").is_none() {
        findings.problem("kube-apiserver has no --requestheader-group-headers, in which a cache names a caller's groups. Give it X-Remote-Group");
    }
    let Some((certificate, key)) =
        (flags.get("proxy-client-cert-file")).zip(flags.get("proxy-client-key-file"))
    else {
        return findings.problem("kube-apiserver has no --proxy-client-cert-file. Set up its aggregation layer, whose certificate a cache uses too");
    };
    match apiserver.check_front_proxy(certificate.into(), key.into()).await {
        Ok(()) => findings.check(Ok(format!("kube-apiserver takes users' names from {certificate}"))),
        Err(why) => findings.problem(&format!(
            "{certificate} cannot name a user: {why:#}. Check kube-apiserver's --requestheader-client-ca-file, \
             --requestheader-allowed-names and --requestheader-username-headers=X-Remote-User"
        )),
    }
}

impl Findings {
    fn check(&mut self, outcome: anyhow::Result<String>) {
        match outcome {
            Ok(fact) => println!("ok       {fact}"),
            Err(why) => self.problem(&format!("{why:#}")),
        }
    }

    fn note(&self, text: &str) {
        println!("note     {text}");
    }

    fn problem(&mut self, text: &str) {
        self.problems += 1;
        println!("PROBLEM  {text}");
    }
}

#[test]
fn only_releases_that_a_cache_supports_pass() {
    for good in ["v1.29.0", "v1.34.3-eks-1", "v1.37.3+k3s1"] {
        assert!(check_release(good).is_ok(), "{good}");
    }
    for bad in ["v1.28.15", "v1.9.0", ""] {
        assert!(check_release(bad).is_err(), "{bad}");
    }
}
