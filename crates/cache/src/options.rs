//! The cache's command line.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::builder::ArgPredicate::IsPresent;
use tidemark_kube::TenantPath;
use tidemark_net::SecurityArgs;

use crate::http::AnonymousWrites;

/// Runs one cache.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Where to serve the Kubernetes API
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: String,
    /// Where to serve etcd v3, if anywhere. Not with --kubeconfig, since RBAC does not apply there
    // It takes the reads and watches of etcd's clients, and of further caches, off the store. It is off
    // because it is a second port, which also takes writes, and Kubernetes' clients do not need it.
    // Turn it on if any reader speaks etcd v3. See journal/safe-defaults.md.
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "edge")]
    pub etcd_listen: Option<String>,
    /// The client URLs that MemberList gives there, such as those of all caches or of their
    /// balancer [default: the URL that the client used]
    #[arg(long, value_name = "URL,..", value_delimiter = ',', value_parser = tidemark_net::parse_url, requires = "etcd_listen")]
    pub etcd_advertise_urls: Vec<String>,
    /// The only balancers that may name each client of --listen by the proxy protocol. That name is
    /// logged and forwarded. Without this flag anybody may send one, and it only paces the sender's own dials
    #[arg(long, value_name = "IP[/BITS],..", value_delimiter = ',')]
    pub proxy_protocol_from: Vec<tidemark_net::Network>,
    /// The least time over which a stopping cache sends its clients away. One that knows of other
    /// caches takes up to 10s anyway
    // It spreads the handshakes that the other caches must make. It is off because it would only delay a
    // lone cache's restart. Turn it on for caches that cannot hear of each other, or that cannot each take
    // 4,000 watchers a second. See journal/pacing-moves.md.
    #[arg(long, default_value = "0s", value_name = "DURATION", value_parser = tidemark_net::parse_duration)]
    pub shutdown_watch_termination_grace_period: Duration,
    /// A TOML file that declares further collections and indexes, if the store has no record of them yet
    #[arg(long, value_name = "FILE", conflicts_with = "kubeconfig")]
    pub collections: Option<PathBuf>,
    /// A TOML file of priorities and limits for clients, which is read again each second. Not with
    /// --kubeconfig, where kube-apiserver's FlowSchemas apply
    // It caps a client even while the cache is idle, which fair sharing does not. It is off because
    // only the operator knows which clients matter less. Turn it on, even with an empty file, so that
    // `tidemark limit` works without a restart. See journal/operators-limits.md.
    #[arg(long, value_name = "FILE")]
    pub limits: Option<PathBuf>,
    /// In front of etcd, where to keep the small file by which a restarted cache notices a rollback of etcd.
    /// Caches can share it [default: /var/tmp/tidemark-UID]
    #[arg(long, value_name = "DIR")]
    pub state_dir: Option<PathBuf>,
    /// Keep no such file, even with --state-dir, and miss some rollbacks of etcd after a restart
    // It lets a cache run where it can write nothing. It is off because that cache may then resume a watch, or
    // pass a precondition, from a lost history. Turn it on only if the cache has no disk. See journal/witness.md.
    #[arg(long)]
    pub stateless: bool,
    /// How the cache behaves.
    #[command(flatten)]
    pub settings: Settings,
    /// Its credentials.
    #[command(flatten)]
    pub security: SecurityArgs,
    /// The clients that it shuts out.
    #[command(flatten)]
    pub denied: tidemark_net::DeniedArgs,
    /// The CA of --upstream's servers, if that is not --ca
    #[arg(long, value_name = "FILE")]
    pub upstream_ca: Option<PathBuf>,
    /// The certificate to show to --upstream, if that is not --cert
    #[arg(long, value_name = "FILE", requires = "upstream_key")]
    pub upstream_cert: Option<PathBuf>,
    /// The key of that certificate
    #[arg(long, value_name = "FILE", requires = "upstream_cert")]
    pub upstream_key: Option<PathBuf>,
    /// Whether and how it stands in front of kube-apiserver.
    #[command(flatten)]
    pub gateway: tidemark_gateway::Options,
}

impl Options {
    /// clap could not say why a flag is refused, nor tell the mode of a cache in a pod.
    fn check_flags(&self) -> anyhow::Result<()> {
        let gateway = &self.gateway;
        if !gateway.is_on() {
            ensure!(
                gateway.apiservers.is_empty(),
                "with --upstream, --apiservers needs --kubeconfig"
            );
            ensure!(
                gateway.shutdown_delay_duration.is_none(),
                "with --upstream, --shutdown-delay-duration needs --kubeconfig"
            );
            return Ok(());
        }
        ensure!(
            !self.settings.mirror.edge,
            "--edge cannot be used with --kubeconfig: only a full cache stands in front of kube-apiserver"
        );
        ensure!(
            self.etcd_listen.is_none(),
            "--etcd-listen cannot be used with --kubeconfig, because that port would go round RBAC and the audit log: serve etcd's clients from another cache"
        );
        ensure!(
            self.denied.denied.is_none() || gateway.kubeconfig.is_none(),
            "--denied cannot be used with --kubeconfig, because Kubernetes decides who may connect there"
        );
        ensure!(
            self.limits.is_none(),
            "--limits cannot be used with --kubeconfig, because kube-apiserver's FlowSchemas apply there: `tidemark limit --flow-schema` prints one"
        );
        Ok(())
    }

    /// With no `--upstream`, a cache has only the Kubernetes API. It fails if a flag does not fit the mode.
    pub fn choose_mode(&mut self) -> anyhow::Result<()> {
        self.gateway.is_api_only = self.settings.mirror.upstream.is_empty();
        let has_api = self.gateway.kubeconfig.is_some()
            || std::env::var_os("KUBERNETES_SERVICE_HOST").is_some();
        ensure!(
            has_api || !self.gateway.is_api_only,
            "--upstream is required, except with --kubeconfig or in a pod"
        );
        ensure!(
            self.collections.is_none() || !self.gateway.is_api_only,
            "--collections needs --upstream"
        );
        self.check_flags()
    }

    /// kube-apiserver puts a slash before its `--etcd-prefix`, so a cache in front of it does too.
    pub(crate) fn complete_prefix(&mut self) {
        let prefix = &mut self.settings.mirror.prefix;
        if self.gateway.is_on() && !prefix.is_empty() && !prefix.starts_with('/') {
            prefix.insert(0, '/');
        }
    }

    /// What its clients add to its URL. In front of kube-apiserver that is nothing, since each cluster
    /// has its own CA.
    pub fn tenant_path(&self) -> TenantPath {
        match self.gateway.is_on() {
            true => TenantPath::default(),
            false => TenantPath::of(&self.settings.mirror.tenant),
        }
    }

    /// What the keys of all collections start with.
    pub(crate) fn root(&self) -> &str {
        self.settings.mirror.root()
    }

    /// The credentials for the store, if they are not those that the cache serves with.
    pub(crate) fn upstream_security(&self) -> Option<SecurityArgs> {
        let own = self.security.clone();
        (self.upstream_ca.is_some() || self.upstream_cert.is_some()).then(|| SecurityArgs {
            ca: self.upstream_ca.clone().or(own.ca),
            cert: self.upstream_cert.clone().or(own.cert),
            key: self.upstream_key.clone().or(own.key),
            ..own
        })
    }
}

/// What a cache needs to know, apart from its sockets and files.
#[derive(Clone, Debug, clap::Parser)]
pub struct Settings {
    /// What it copies, and from where.
    #[command(flatten)]
    pub mirror: tidemark_mirror::Settings,
    /// The HTTP addresses of the full caches to which an edge forwards the reads that are too wide for it
    // It lets an edge answer a controller without copying the collection: the largest edge took 405 MB,
    // against 2,021 when it held such reads as slices. It is off because only the operator knows these
    // addresses, and a wide read then gets 421. Set it on every edge that a controller may reach. See
    // journal/wide-reads.md.
    #[arg(long, value_name = "URL,..", value_delimiter = ',', value_parser = tidemark_net::parse_endpoint, requires = "edge")]
    pub full_caches: Vec<String>,
    /// The most HTTP watches at once. One authenticated client may hold a tenth of them
    #[arg(long, default_value_t = 500_000, value_name = "COUNT", value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..))]
    pub max_watches: usize,
    /// How long a client may leave a watch unread before it is disconnected. The default is --stall-timeout if that is given
    // Buffers hide minutes of a slow watcher's progress. See journal/bugs/steady_python_watcher_is_dropped.md.
    #[arg(long, default_value = "10m", default_value_if("stall_timeout", IsPresent, None), value_name = "DURATION", value_parser = positive_duration)]
    pub watch_stall_timeout: Option<Duration>,
    /// How long a client may leave a list unread before it is disconnected. The default is 30s unless the cache is in front of kube-apiserver
    #[arg(long, default_value = "60s", default_value_ifs([("kubeconfig", IsPresent, "60s"), ("upstream", IsPresent, "30s")]), value_name = "DURATION", value_parser = positive_duration)]
    pub stall_timeout: Duration,
    /// The longest that a watcher with bookmarks stays before it is asked to reconnect, which
    /// evens out the load behind a balancer
    #[arg(long, default_value = "10m", value_name = "DURATION", value_parser = positive_duration)]
    pub rebalance_period: Duration,
    /// A name for the caches that share this one's balancer, if the store has others behind another.
    /// A cache that is sick or has too many clients gives them only to its own pool
    #[arg(long, default_value = "default", value_name = "NAME")]
    pub pool: String,
    /// Whether it stands in front of kube-apiserver.
    #[arg(skip)]
    pub is_gateway: bool,
    /// Which clients that accept gzip get it, on large responses
    #[arg(long, default_value = "remote")]
    pub gzip: Gzip,
    /// Who may write over HTTP if --listen has no TLS
    #[arg(long, default_value = "never")]
    pub anonymous_writes: AnonymousWrites,
    /// How long an Event is kept after it was last written over HTTP
    #[arg(long, default_value = "1h", value_name = "DURATION", value_parser = positive_duration)]
    pub event_ttl: Duration,
    /// The most compares, or operations in a branch, of a transaction at --etcd-listen. The store's own limit applies too
    #[arg(long, value_name = "COUNT", default_value_t)]
    pub max_txn_ops: tidemark_kv::validate::TxnLimit,
}

/// To kube-apiserver a zero means "never". Taken at its word here, it would mean "at once".
fn positive_duration(text: &str) -> anyhow::Result<Duration> {
    let duration = tidemark_net::parse_duration(text)?;
    ensure!(
        !duration.is_zero(),
        "0 does not turn this off: give a long time instead"
    );
    Ok(duration)
}

/// When to compress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Gzip {
    /// All of them; use it behind a proxy on the same machine
    // A live event in protobuf then takes 942 bytes in place of 3,261. It is off because a client on
    // the same machine saves no network, and its events came later: 7 ms in place of 2 at p99. Turn it
    // on if a local proxy makes remote clients look local. See journal/large-answers.md.
    Always,
    /// Those on other machines: on loopback, inflating takes longer than copying
    Remote,
    /// None
    Never,
}

#[cfg(test)]
fn parse(flags: &str) -> Options {
    #[derive(clap::Parser)]
    struct Command {
        #[command(flatten)]
        options: Options,
    }
    let line = format!("cache --listen=a:1 {flags}");
    <Command as clap::Parser>::parse_from(line.split_whitespace()).options
}

#[test]
fn a_cache_in_a_pod_waits_for_slow_readers_as_long_as_kube_apiserver() {
    let manifest = include_str!("../../../deploy/kubernetes/cache/deployment.yaml");
    let flags = (manifest.lines()).filter_map(|line| line.trim().strip_prefix("- "));
    let flags = flags.filter(|it| it.starts_with("--") && !it.starts_with("--listen"));
    let in_pod = Vec::from_iter(flags).join(" ");
    for (flags, list) in [
        (&*in_pod, 60),
        ("--upstream=b:1 --kubeconfig=a", 60),
        ("--upstream=b:1", 30),
    ] {
        let settings = parse(flags).settings;
        assert_eq!(settings.stall_timeout.as_secs(), list, "{flags}");
        assert_eq!(settings.watch_stall_timeout, Some(Duration::from_secs(600)));
    }
}

#[test]
fn in_front_of_kube_apiserver_a_prefix_begins_with_a_slash() {
    let root = |flags: &str| {
        let mut options = parse(&format!("--upstream=b:1 {flags}"));
        options.complete_prefix();
        options.root().to_owned()
    };
    let in_front = "--kubeconfig=a --proxy-client-cert=b --proxy-client-key=c";
    assert_eq!(root(&format!("--prefix=k8s.io {in_front}")), "/k8s.io");
    assert_eq!(root(&format!("--prefix=/k8s.io {in_front}")), "/k8s.io");
    assert_eq!(root("--prefix=k8s.io"), "k8s.io");
}
