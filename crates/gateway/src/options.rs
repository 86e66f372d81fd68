//! The flags that put a cache in front of kube-apiserver.

use std::path::PathBuf;
use std::time::Duration;

/// With `--upstream` and no `--kubeconfig`, a cache stands on its own.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "gateway")]
#[command(next_help_heading = "In front of kube-apiserver", about = None, long_about = None)]
pub struct Options {
    /// Where kube-apiserver is, and who the cache itself is there. Without --upstream, the cache uses
    /// only the Kubernetes API [default in a pod with no --upstream: its service account]
    #[arg(long, value_name = "FILE")]
    pub kubeconfig: Option<PathBuf>,
    /// Whether the cache has only the Kubernetes API, and neither etcd nor a front proxy's certificate.
    #[arg(skip)]
    pub is_api_only: bool,
    /// With no --upstream, serve secrets from memory too, if the cache may list and watch them
    // It spares kube-apiserver the lists of all secrets. It is off because the cache's pod would then hold
    // every secret of the cluster. Turn it on if many clients list them all. See journal/api-only.md.
    #[arg(long, conflicts_with = "upstream")]
    pub cache_secrets: bool,
    /// With no --upstream, take the operator's word that TLS ends at kube-apiserver. It is for a balancer
    /// that passes TCP on and routes by server name, which hides that from the cache
    // It lets a cache work behind such a balancer. It is off because behind one that ends TLS, a cache can
    // keep old defaults and miss a revocation. Turn it on only if the cache refuses an address that you know
    // to pass TCP on. See journal/where-tls-ends.md.
    #[arg(long, conflicts_with = "upstream")]
    pub balancer_passes_tcp: bool,
    /// How long a review that accepts a token or allows a read is used again, up to 5s. A revoked
    /// permission then goes on working for that long. Not with --upstream
    // It saves a client that polls 4 ms a read, and kube-apiserver 2 ms of processor time. It is off
    // because revoking a permission should take effect at once. Turn it on for clients that
    // poll with small lists. See journal/api-only.md.
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = a_few_seconds, conflicts_with = "upstream")]
    pub keep_reviews: Duration,
    /// A certificate from kube-apiserver's --requestheader-client-ca-file, with which the cache
    /// speaks for callers that have certificates
    #[arg(long, value_name = "FILE", requires_all = ["kubeconfig", "upstream"])]
    pub proxy_client_cert: Option<PathBuf>,
    /// The key of that certificate
    #[arg(long, value_name = "FILE", requires_all = ["kubeconfig", "upstream"])]
    pub proxy_client_key: Option<PathBuf>,
    /// The kube-apiservers to spread over [default: the kubeconfig's server]
    #[arg(long, value_name = "URL,..", value_delimiter = ',')]
    pub apiservers: Vec<String>,
    /// kube-apiserver's flag of this name, for one that does not show it at /flagz and has no other
    /// authorizers. The cache then applies their rules itself, which spares a review for each read
    // Those reviews limit how fast a fleet returns. It is off because the cache can check the
    // operator's word only against alpha metrics, which a release may rename. Turn it on if kube-apiserver has no
    // /flagz, as by default before 1.36, and Node and RBAC are its only authorizers. See
    // journal/local-rules.md.
    #[arg(
        long,
        value_name = "MODE,..",
        value_delimiter = ',',
        ignore_case = true,
        requires_all = ["kubeconfig", "upstream"]
    )]
    pub authorization_mode: Vec<Authorizer>,
    /// The front proxies that may stand before the cache, besides one with the name in
    /// --proxy-client-cert. kube-apiserver's flag of this name must list them too
    // It lets a balancer that ends TLS name its callers. It is off because such a proxy may speak for
    // anybody, and kube-apiserver's published list can hold names that it no longer accepts. Turn it on
    // if that balancer's certificate has another name than the cache's. See journal/who-gets-in.md.
    #[arg(
        long,
        value_name = "NAME,..",
        value_delimiter = ',',
        requires_all = ["kubeconfig", "upstream"]
    )]
    pub requestheader_allowed_names: Vec<String>,
    /// Where to append an audit event for each request that the cache answers itself; - is
    /// standard output [default: none; with --kubeconfig, reads of secrets go to standard output]
    // It records who read what, which no other server sees. It is off because a restart writes two
    // lines for each of a fleet's watches. Turn it on wherever reads have to be audited.
    // See journal/safe-defaults.md.
    #[arg(long, value_name = "FILE", help_heading = None::<&str>)]
    pub audit_log_path: Option<PathBuf>,
    /// How that file is rotated.
    #[command(flatten)]
    pub audit_log_rotation: crate::audit::Rotation,
    /// How long the cache goes on serving after SIGTERM, while /readyz fails so that balancers notice.
    /// Only in front of kube-apiserver [default: 3s]
    #[arg(long, value_name = "DURATION", value_parser = tidemark_net::parse_duration)]
    pub shutdown_delay_duration: Option<Duration>,
}

fn a_few_seconds(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(duration <= Duration::from_secs(5), "the limit is 5s");
    Ok(duration)
}

impl Options {
    /// `--shutdown-delay-duration`, or its default.
    pub fn shutdown_delay(&self) -> Duration {
        (self.shutdown_delay_duration).unwrap_or(Duration::from_secs(3))
    }

    /// Whether the cache stands in front of kube-apiserver.
    pub fn is_on(&self) -> bool {
        self.kubeconfig.is_some() || self.is_api_only
    }
}

/// An authorizer of kube-apiserver whose rules the cache can apply itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Authorizer {
    /// Lets each kubelet read what its pods need
    #[value(name = "Node")]
    Node,
    /// Roles and their bindings
    #[value(name = "RBAC")]
    Rbac,
}
