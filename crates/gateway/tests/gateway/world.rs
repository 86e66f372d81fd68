//! Sets up a gateway with its certificates, its cache and its kube-apiservers.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use http::{Request, Response};
use parking_lot::Mutex;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, KeyPair};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tempfile::TempDir;
use tidemark_gateway::{Gateway, Options};
use tidemark_net::pki::{Authority, Subject};
use tidemark_net::{Caller, Chain, Peer, Security};

use crate::apiserver::{ApiServer, Script, Seen};
use crate::memory::{FakeMemory, pods};

pub struct World {
    pub directory: TempDir,
    pub script: Arc<Mutex<Script>>,
    pub memory: Arc<FakeMemory>,
    pub servers: Vec<ApiServer>,
    pub options: Options,
    authority: Authority,
}

impl World {
    /// Both sides hold the same 30 pods.
    pub fn new(servers: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let authority = Authority::open_or_create(directory.path()).unwrap();
        let issue = |subject| authority.issue(&subject).unwrap();
        let serving = issue(Subject::cache("apiserver", &["127.0.0.1".into()]))
            .load()
            .unwrap();
        let proxy = issue(Subject::client("front-proxy", &[]));
        issue(Subject::client("tidemark", &[]));
        let script = Arc::new(Mutex::new(Script {
            release: "v1.1.0".into(),
            authorities: std::fs::read_to_string(directory.path().join("ca.crt")).unwrap(),
            pods: pods(30),
            group_headers: vec!["x-remote-group"],
            ..Script::default()
        }));
        let memory = Arc::new(FakeMemory::default());
        memory.0.lock().pods = pods(30);
        let servers =
            Vec::from_iter((0..servers).map(|_| ApiServer::start(&serving, script.clone())));
        let kubeconfig = directory.path().join("kubeconfig");
        let text = "current-context: c
contexts: [{name: c, context: {cluster: c, user: u}}]
clusters: [{name: c, cluster: {server: 'https://127.0.0.1:1', certificate-authority: ca.crt}}]
users: [{name: u, user: {client-certificate: tidemark.crt, client-key: tidemark.key}}]";
        std::fs::write(&kubeconfig, text).unwrap();
        let options = Options {
            kubeconfig: Some(kubeconfig),
            proxy_client_cert: proxy.cert,
            proxy_client_key: proxy.key,
            apiservers: servers.iter().map(|server| server.url.clone()).collect(),
            ..Options::default()
        };
        Self {
            directory,
            script,
            memory,
            servers,
            options,
            authority,
        }
    }

    /// Replaces the kube-apiservers by as many that name these client authorities in their handshakes.
    pub fn restart_trusting(&mut self, authorities: &str) {
        let mut files = (self
            .authority
            .issue(&Subject::cache("next", &["127.0.0.1".into()])))
        .unwrap();
        let file = files.ca.insert(self.directory.path().join("client-ca.crt"));
        std::fs::write(file, authorities).unwrap();
        let start = |_| ApiServer::start(&files.load().unwrap(), self.script.clone());
        self.servers = (0..self.servers.len()).map(start).collect();
        self.options.apiservers = self.servers.iter().map(|it| it.url.clone()).collect();
    }

    pub fn start(&self) -> Arc<Gateway> {
        self.start_trusting(&self.directory.path().join("ca.crt"))
    }

    /// `authorities` is the file of `--ca`.
    pub fn start_trusting(&self, authorities: &Path) -> Arc<Gateway> {
        Gateway::start(
            &self.options,
            &Security::default(),
            authorities,
            self.memory.clone(),
            tidemark_clients::Clients::new(None).unwrap(),
        )
        .unwrap()
    }

    pub async fn ready_gateway(&self) -> Arc<Gateway> {
        let gateway = self.start();
        eventually("the gateway is ready", || gateway.check_ready().is_ok()).await;
        gateway
    }

    pub fn certified(&self, name: &str) -> Peer {
        certified(&self.authority, name)
    }

    /// Makes an authority of this name.
    pub fn other_authority(name: &str) -> OtherAuthority {
        let directory = tempfile::tempdir().unwrap();
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let pem = params.self_signed(&key).unwrap().pem();
        std::fs::write(directory.path().join("ca.crt"), &pem).unwrap();
        std::fs::write(directory.path().join("ca.key"), key.serialize_pem()).unwrap();
        let authority = Authority::open_or_create(directory.path()).unwrap();
        OtherAuthority {
            client: certified(&authority, "holder"),
            probe: Subject::probe(directory.path()).unwrap(),
            pem,
            authority,
            _directory: directory,
        }
    }

    /// Puts that authority's probe beside `--ca`.
    pub fn install_probe(&self, of: &OtherAuthority) {
        let issued = of.authority.issue(&of.probe).unwrap();
        let installed = of.probe.files(self.directory.path()).unwrap();
        for (from, to) in [issued.cert, issued.key].into_iter().zip(installed) {
            std::fs::copy(from.unwrap(), to).unwrap();
        }
    }

    /// The requests that kube-apiserver has had for exactly this path and query.
    pub fn seen(&self, uri: &str) -> Vec<Seen> {
        let script = self.script.lock();
        script
            .seen
            .iter()
            .filter(|seen| seen.uri == uri)
            .cloned()
            .collect()
    }
}

pub struct OtherAuthority {
    pub pem: String,
    pub client: Peer,
    probe: Subject,
    authority: Authority,
    _directory: TempDir,
}

fn certified(authority: &Authority, name: &str) -> Peer {
    let files = authority.issue(&Subject::client(name, &[])).unwrap();
    let der = CertificateDer::from_pem_file(files.cert.unwrap()).unwrap();
    Peer {
        certificate: Chain::new(&[der]),
        ..uncertified()
    }
}

/// Returns once the peer's request gets this [`source`].
pub async fn until_it_goes_to(gateway: &Gateway, peer: &Peer, uri: &str, expected: &str) {
    within_a_minute(async {
        while source(&get(gateway, peer, uri, &[]).await) != expected {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
}

pub fn uncertified() -> Peer {
    Peer::detached(Caller::new("nobody", []))
}

fn request(uri: &str, headers: &[(&str, &str)]) -> Request<Body> {
    let add = |request: http::request::Builder, (name, value): &(&str, &str)| {
        request.header(*name, *value)
    };
    let request = headers.iter().fold(Request::get(uri), add);
    request.body(Body::empty()).unwrap()
}

pub async fn get(
    gateway: &Gateway,
    peer: &Peer,
    uri: &str,
    headers: &[(&str, &str)],
) -> Response<Body> {
    gateway.respond(peer, request(uri, headers)).await
}

/// The status of a request for the cache's own metrics.
pub async fn metrics(gateway: &Gateway, peer: &Peer, headers: &[(&str, &str)]) -> u16 {
    let (request, _) = request("/metrics", headers).into_parts();
    let page = async { Response::new(Body::empty()) };
    let response = gateway.respond_to_monitoring(peer, &request, page).await;
    response.status().as_u16()
}

/// `memory`, a kube-apiserver's URL, or the status of the gateway's own refusal.
pub fn source(response: &Response<Body>) -> String {
    match response.headers().get("served-by") {
        Some(source) => source.to_str().unwrap().to_owned(),
        None => response.status().as_str().to_owned(),
    }
}

pub async fn eventually(what: &str, holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let outcome = tokio::time::timeout(Duration::from_secs(30), waiting).await;
    outcome.unwrap_or_else(|_| panic!("it never came true that {what}"));
}

pub async fn within_a_minute<T>(work: impl Future<Output = T>) -> T {
    let outcome = tokio::time::timeout(Duration::from_secs(60), work).await;
    outcome.expect("it hangs")
}
