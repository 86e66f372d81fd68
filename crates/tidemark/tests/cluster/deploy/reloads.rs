//! A reload that goes wrong leaves the balancer serving.

use super::{DEPLOY, spawn_haproxy};
use crate::harness::*;

/// HAProxy under its master process, with the file of `tidemark balancer config`.
struct Balancer<'a> {
    cluster: &'a Cluster,
    listen: String,
}

impl<'a> Balancer<'a> {
    async fn start(cluster: &'a Cluster) -> (Self, Process) {
        let listen = format!("{}:7690", cluster.caches[0].ip);
        let balancer = Self { cluster, listen };
        balancer.configure(&balancer.cache(), "").await;
        let haproxy = spawn_haproxy(cluster, &["-W", "-S", &balancer.master_socket()]);
        balancer.until_it_serves().await;
        (balancer, haproxy)
    }

    fn cache(&self) -> String {
        self.cluster.caches[0].url.replace("http://", "")
    }

    fn master_socket(&self) -> String {
        format!("{}/master.sock", self.cluster.path().display())
    }

    async fn configure(&self, cache: &str, further: &str) {
        let (listen, lua) = (&self.listen, format!("--lua={DEPLOY}/haproxy.lua"));
        let command = [
            "balancer", "config", "--listen", listen, "--caches", cache, &lua,
        ];
        let text = tidemark(command).await.success() + "\n" + further;
        std::fs::write(self.cluster.path().join("haproxy.cfg"), text).unwrap();
    }

    async fn fail_to_reload(&self) -> String {
        let (listen, socket) = (&self.listen, &self.master_socket());
        let command = [
            "balancer",
            "reload",
            "--listen",
            listen,
            "--master-socket",
            socket,
        ];
        tidemark(command).await.failure()
    }

    fn new_client(&self) -> Http {
        Http::new(&Default::default(), &format!("http://{}", self.listen))
    }

    async fn until_it_serves(&self) {
        until("a new client to be served", async || {
            self.new_client().try_get("/api/v1/pods").await.is_ok()
        })
        .await;
    }
}

#[tokio::test]
async fn the_balancer_serves_on_after_a_reload_that_cannot_bind_a_port() {
    let cluster = Cluster::start(1, 1).await;
    let (balancer, _haproxy) = Balancer::start(&cluster).await;
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let further = format!("listen other\n bind {}\n", taken.local_addr().unwrap());
    balancer.configure(&balancer.cache(), &further).await;
    let error = balancer.fail_to_reload().await;
    assert!(error.contains("refused its new configuration"), "{error}");
    balancer.until_it_serves().await;
}

#[tokio::test]
async fn a_file_whose_caches_are_not_there_is_never_loaded() {
    let cluster = Cluster::start(1, 1).await;
    let (balancer, _haproxy) = Balancer::start(&cluster).await;
    let nobody = format!("{}:7691", cluster.caches[0].ip);
    balancer.configure(&nobody, "").await;
    let error = balancer.fail_to_reload().await;
    assert!(error.contains("no server of caches passes"), "{error}");
    balancer.until_it_serves().await;
}
