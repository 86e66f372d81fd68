//! A set of nodes, and the links between them.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tempfile::TempDir;
use tidemark_net::pki::{Authority, Subject};
use tidemark_net::{Role, Security, SecurityArgs};

use super::proxy::Network;
use super::{Link, Node, Output, eventually, tidemark};

/// Both are below the ephemeral range, so that nothing takes them while a node is down.
const PORT: u16 = 7600;
const CACHE_ETCD_PORT: u16 = 7640;
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Describes a cluster. The default is one store and one cache, in plain text. That store stands in for
/// etcd or for several members, so it restarts with its history.
pub struct Builder {
    stores: usize,
    caches: usize,
    tls: bool,
    skips_at_restart: bool,
    store_arguments: Vec<String>,
    cache_arguments: Vec<String>,
}

impl Builder {
    /// Sets the number of stores.
    pub fn stores(self, stores: usize) -> Self {
        Self { stores, ..self }
    }

    /// Sets the number of caches.
    pub fn caches(self, caches: usize) -> Self {
        Self { caches, ..self }
    }

    /// Requires certificates on every port.
    pub fn tls(self) -> Self {
        Self { tls: true, ..self }
    }

    /// Adds further flags to every store.
    pub fn store_args(mut self, arguments: &[&str]) -> Self {
        self.store_arguments.extend(owned(arguments));
        self
    }

    /// Starts the store at revision 1 as etcd does, for a test that names revisions.
    pub fn counting_from_one(self) -> Self {
        self.store_args(&["--first-revision=1"])
    }

    /// Lets a lone store skip ahead at each restart, as it does outside tests.
    pub fn skipping_at_restart(mut self) -> Self {
        self.skips_at_restart = true;
        self
    }

    /// Sets further flags of every cache.
    pub fn cache_args(self, arguments: &[&str]) -> Self {
        Self {
            cache_arguments: owned(arguments),
            ..self
        }
    }

    /// Starts every node and waits until all are ready.
    pub async fn start(self) -> Cluster {
        let cluster = self.build();
        cluster.nodes().for_each(Node::start);
        cluster.ready().await;
        cluster
    }

    /// Lays the cluster out, and starts nothing.
    pub fn build(mut self) -> Cluster {
        if self.stores == 1 && !self.skips_at_restart {
            self = self.store_args(&["--trust-lone-disk"]);
        }
        static RAISED: std::sync::Once = std::sync::Once::new();
        RAISED.call_once(|| tidemark_net::raise_open_file_limit().unwrap());
        super::wait_for_cores();
        let directory = tempfile::tempdir().unwrap();
        let authority = self
            .tls
            .then(|| Authority::open_or_create(&directory.path().join("pki")).unwrap());
        let mut cluster = Cluster {
            stores: Vec::new(),
            caches: Vec::new(),
            administrator: SecurityArgs::default(),
            network: Network::default(),
            subnet: claim_subnet(),
            authority,
            directory,
        };
        cluster.administrator = cluster.issue(&Subject::client("admin", &[Role::Admin]));
        for _ in 0..self.stores {
            cluster.add_store(&borrowed(&self.store_arguments));
        }
        let members: Vec<_> = cluster
            .stores
            .iter()
            .map(|store| format!("{}={}", store.name, store.proxied_url))
            .collect();
        for store in &cluster.stores {
            store
                .arguments
                .lock()
                .extend(["--members".to_owned(), members.join(",")]);
        }
        for index in 0..self.caches {
            let mut upstream: Vec<_> = cluster
                .stores
                .iter()
                .map(|store| store.proxied_url.clone())
                .collect();
            upstream.rotate_left(index % self.stores);
            cluster.add_cache(&upstream.join(","), &borrowed(&self.cache_arguments));
        }
        cluster
    }
}

/// Nodes that are killed, and whose files are removed, on drop.
pub struct Cluster {
    /// The stores, in the order of their names.
    pub stores: Vec<Node>,
    /// The caches. Cache `i` lists store `i` first.
    pub caches: Vec<Node>,
    /// The administrator's certificate, if there is TLS.
    pub administrator: SecurityArgs,
    network: Network,
    subnet: TcpListener,
    authority: Option<Authority>,
    directory: TempDir,
}

impl Cluster {
    /// A ready cluster with default settings.
    pub async fn start(stores: usize, caches: usize) -> Self {
        Self::builder().stores(stores).caches(caches).start().await
    }

    /// Begins the description of any other cluster.
    pub fn builder() -> Builder {
        Builder {
            stores: 1,
            caches: 1,
            tls: false,
            skips_at_restart: false,
            store_arguments: Vec::new(),
            cache_arguments: Vec::new(),
        }
    }

    /// Lays out another store, not yet started, and with no `--members` unless given here.
    pub fn add_store(&mut self, arguments: &[&str]) -> &Node {
        let node = self.node(
            format!("store-{}", self.stores.len() + 1),
            PORT,
            Subject::store,
        );
        let own = [
            "store",
            "--name",
            &node.name,
            "--data-dir",
            node.data_dir.to_str().unwrap(),
        ];
        node.arguments
            .lock()
            .splice(..0, owned(&[&own, arguments].concat()));
        self.stores.push_mut(node)
    }

    /// Lays out another cache, not yet started. `upstream` is usually made of `proxied_etcd_url`s.
    pub fn add_cache(&mut self, upstream: &str, arguments: &[&str]) -> &Node {
        let node = self.node(
            format!("cache-{}", self.caches.len() + 1),
            CACHE_ETCD_PORT,
            Subject::cache,
        );
        let own = [
            "cache",
            "--upstream",
            upstream,
            "--etcd-listen",
            &format!("{}:{CACHE_ETCD_PORT}", node.ip),
        ];
        node.arguments
            .lock()
            .splice(..0, owned(&[&own, arguments].concat()));
        self.caches.push_mut(node)
    }

    /// Lays out an edge, not yet started, that follows the stores and passes wide reads on to the
    /// first `full_caches` of the caches. It joins [`Cluster::caches`].
    pub fn add_edge(&mut self, full_caches: usize, arguments: &[&str]) -> &Node {
        let name = format!("edge-{}", self.caches.len() + 1);
        let node = self.node(name, CACHE_ETCD_PORT, Subject::cache);
        let urls =
            |nodes: &[Node]| Vec::from_iter(nodes.iter().map(|it| &*it.proxied_url)).join(",");
        let (stores, caches) = (urls(&self.stores), urls(&self.caches[..full_caches]));
        let mut own = vec!["cache", "--edge", "--upstream", &stores];
        if full_caches > 0 {
            own.extend(["--full-caches", &caches]);
        }
        (node.arguments.lock()).splice(..0, owned(&[&own, arguments].concat()));
        self.caches.push_mut(node)
    }

    /// Adds an edge that reaches the first store at `url`, and has no full caches.
    pub fn add_edge_of(&mut self, url: &str, arguments: &[&str]) -> &Node {
        let store = self.stores[0].proxied_url.clone();
        let edge = self.add_edge(0, arguments);
        for argument in edge.arguments.lock().iter_mut().filter(|it| **it == store) {
            url.clone_into(argument);
        }
        edge
    }

    fn node(&self, name: String, etcd_port: u16, subject: fn(&str, &[String]) -> Subject) -> Node {
        let IpAddr::V4(subnet) = self.subnet.local_addr().unwrap().ip() else {
            unreachable!()
        };
        let ip = IpAddr::from(Ipv4Addr::from_bits(
            subnet.to_bits() + 1 + self.nodes().count() as u32,
        ));
        let security = self.administrator.load().unwrap();
        let url = |address: SocketAddr| format!("{}://{address}", security.scheme());
        let (address, etcd_address) = (SocketAddr::new(ip, PORT), SocketAddr::new(ip, etcd_port));
        let proxy = self.network.proxy(address);
        let etcd_proxy = if etcd_port == PORT {
            proxy
        } else {
            self.network.proxy(etcd_address)
        };
        let mut arguments = owned(&[
            "--listen",
            &address.to_string(),
            "--source-address",
            &ip.to_string(),
        ]);
        arguments.extend(self.issue(&subject(&name, &[ip.to_string()])).flags());
        Node {
            ip,
            url: url(address),
            etcd_url: url(etcd_address),
            proxied_url: url(proxy),
            proxied_etcd_url: url(etcd_proxy),
            data_dir: self.path().join(&name),
            log: self.path().join(format!("{name}.log")),
            arguments: Mutex::new(arguments),
            limits: Mutex::default(),
            process: Mutex::default(),
            founding: Mutex::default(),
            security,
            name,
        }
    }

    /// The stores, then the caches.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.stores.iter().chain(&self.caches)
    }

    /// Waits until every node is ready.
    pub async fn ready(&self) {
        join_all(self.nodes().map(Node::ready)).await;
    }

    /// Waits for a store that says it leads and can prove it with a linearizable read.
    pub async fn leader(&self) -> &Node {
        let leads = async |store: &Node| {
            let etcd = store.etcd();
            etcd.try_get("probe").await.ok()?;
            let status = etcd
                .maintenance()
                .status(tidemark_proto::etcdserverpb::StatusRequest {})
                .await
                .ok()?
                .into_inner();
            (status.header?.member_id == status.leader).then_some(())
        };
        let index = eventually("a leader", async || {
            let answers = join_all(
                self.stores
                    .iter()
                    .map(|store| tokio::time::timeout(STATUS_TIMEOUT, leads(store))),
            );
            answers
                .await
                .iter()
                .position(|answer| matches!(answer, Ok(Some(()))))
        });
        &self.stores[index.await]
    }

    /// The stores other than `store`.
    pub fn stores_except(&self, store: &Node) -> Vec<&Node> {
        self.stores
            .iter()
            .filter(|other| other.ip != store.ip)
            .collect()
    }

    /// Sets what happens to the connections that `from` makes to `to`, and not to those of `to`.
    pub fn link(&self, from: &Node, to: &Node, link: Link) {
        self.network.set(from.ip, to.ip, link);
    }

    /// Sets what happens to the test's own connections to the proxied URLs of `to`.
    pub fn client_link(&self, to: &Node, link: Link) {
        self.network.set(Ipv4Addr::LOCALHOST.into(), to.ip, link);
    }

    /// Sets the links between `node` and each of `others`, both ways.
    pub fn separate<'a>(
        &self,
        node: &Node,
        others: impl IntoIterator<Item = &'a Node>,
        link: Link,
    ) {
        for other in others.into_iter().filter(|other| other.ip != node.ip) {
            self.link(node, other, link);
            self.link(other, node, link);
        }
    }

    /// Sets the links between `node` and every other node.
    pub fn isolate(&self, node: &Node, link: Link) {
        self.separate(node, self.nodes(), link);
    }

    /// Opens every link.
    pub fn heal(&self) {
        self.network.heal();
    }

    /// Issues a certificate, if there is TLS.
    pub fn issue(&self, subject: &Subject) -> SecurityArgs {
        self.authority
            .as_ref()
            .map(|authority| authority.issue(subject).unwrap())
            .unwrap_or_default()
    }

    /// Credentials for [`Etcd::new`](super::Etcd::new) and [`Http::new`](super::Http::new).
    pub fn credentials(&self, subject: &Subject) -> Security {
        self.issue(subject).load().unwrap()
    }

    /// Runs a client command of `tidemark` against the stores, as the administrator.
    pub async fn cli(&self, arguments: &[&str]) -> Output {
        let endpoints: Vec<_> = self.stores.iter().map(|store| store.url.as_str()).collect();
        tidemark(
            [
                owned(arguments),
                owned(&["--endpoints", &endpoints.join(",")]),
                self.administrator.flags(),
            ]
            .concat(),
        )
        .await
    }

    /// A directory for the test's own files too.
    pub fn path(&self) -> &Path {
        self.directory.path()
    }
}

/// Holding a port on the subnet's first address keeps every other test off the subnet.
fn claim_subnet() -> TcpListener {
    let random = || Ipv4Addr::new(127, rand::random_range(100..=250), rand::random(), 1);
    (0..100)
        .find_map(|_| TcpListener::bind((random(), PORT)).ok())
        .expect("a free loopback subnet")
}

fn owned(arguments: &[&str]) -> Vec<String> {
    arguments.iter().map(ToString::to_string).collect()
}

fn borrowed(arguments: &[String]) -> Vec<&str> {
    arguments.iter().map(String::as_str).collect()
}
