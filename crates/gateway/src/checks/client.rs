//! Reads from kube-apiserver or from a cache, as a kubeconfig's user.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use axum::body::Body;
use bytes::Bytes;
use http::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER, USER_AGENT};
use http::{Request, Response, StatusCode, Uri};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use rustls::pki_types::ServerName;
use serde_json::Value;
use tidemark_net::{PemFile, Security, parse_url};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::apiservers::handshake::start_http2;
use crate::apiservers::{AS_FRONT_PROXY, JSON, Kubeconfig, client_config, ensure_tls_ends_at};
use crate::protobuf::{text, unwrap_envelope};

/// kube-apiserver ends a request that is no watch after a minute.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(70);
/// A server that says "too many requests" this often in a row has other work to do.
const MAX_TRIES: usize = 10;
const WHO_AM_I: &str = "/apis/authentication.k8s.io/v1/selfsubjectreviews";

/// Where kube-apiserver is, and as whom to read.
#[derive(clap::Args)]
pub struct Access {
    /// Kubeconfig of an administrator, with a client certificate or a token
    #[arg(long, value_name = "FILE")]
    kubeconfig: PathBuf,
    /// kube-apiserver itself, if the kubeconfig leads to the caches
    #[arg(long, value_name = "URL", value_parser = parse_url)]
    apiserver: Option<String>,
}

/// One server. Each request reads the files again and dials anew, so a run outlasts credentials and servers.
#[derive(Clone)]
pub struct Client {
    pub(super) url: String,
    kubeconfig: PathBuf,
    server_name: Option<String>,
    /// `None` stands for the kubeconfig's.
    authority: Option<PathBuf>,
    /// A certificate and its key, in place of the kubeconfig's user.
    front_proxy: Option<[PathBuf; 2]>,
}

/// An answer that is not a success.
#[derive(Debug)]
struct Refused {
    status: StatusCode,
    message: String,
}

impl Access {
    /// The client for kube-apiserver.
    pub fn apiserver(&self) -> anyhow::Result<Client> {
        let kubeconfig = Kubeconfig::read(&self.kubeconfig)?;
        let url = self.apiserver.clone().unwrap_or(kubeconfig.server);
        Ok(Client {
            server_name: kubeconfig.server_name,
            ..self.cache(&url, None)?
        })
    }

    pub(super) fn cache(&self, url: &str, authority: Option<PathBuf>) -> anyhow::Result<Client> {
        let url = parse_url(url)?;
        ensure!(url.starts_with("https://"), "{url} must begin with https");
        Ok(Client {
            url,
            kubeconfig: self.kubeconfig.clone(),
            server_name: None,
            authority,
            front_proxy: None,
        })
    }
}

impl Client {
    /// Fails if a balancer ends TLS on the way, which a cache with only the Kubernetes API refuses.
    pub async fn check_where_tls_ends(&self) -> anyhow::Result<()> {
        ensure_tls_ends_at(&self.url, Kubeconfig::read(&self.kubeconfig)?).await
    }

    /// Fails unless this certificate may name the user `tidemark`, as a cache does with it.
    pub async fn check_front_proxy(
        &self,
        certificate: PathBuf,
        key: PathBuf,
    ) -> anyhow::Result<()> {
        let as_cache = Self {
            front_proxy: Some([certificate, key]),
            ..self.clone()
        };
        let asking = async {
            let question = Request::post(WHO_AM_I).header(CONTENT_TYPE, JSON);
            let answer = as_cache.send(question.body("{}".into())?).await?;
            let status = answer.status();
            ensure!(status.is_success(), "it answers {status}");
            let review: Value = serde_json::from_slice(&answer.collect().await?.to_bytes())?;
            let user = review["status"]["userInfo"]["username"]
                .as_str()
                .unwrap_or_default();
            ensure!(AS_FRONT_PROXY.1 == user, "it takes the caller for {user:?}");
            Ok(())
        };
        self.in_time(asking).await
    }

    /// A successful answer, as soon as it begins. [`status_of`] tells the status of any other.
    pub(super) async fn open(
        &self,
        path: &str,
        accept: &str,
    ) -> anyhow::Result<Response<Incoming>> {
        let request = || {
            Request::get(path)
                .header(ACCEPT, accept)
                .body(Body::empty())
        };
        let opening = async {
            let mut response = self.send(request()?).await?;
            for _ in 1..MAX_TRIES {
                if response.status() != StatusCode::TOO_MANY_REQUESTS {
                    break;
                }
                let hint = response.headers().get(RETRY_AFTER);
                let seconds = hint.and_then(|it| it.to_str().ok()?.parse().ok());
                sleep(Duration::from_secs(seconds.unwrap_or(1))).await;
                response = self.send(request()?).await?;
            }
            match response.status() {
                status if status.is_success() => Ok(response),
                status => {
                    let message = message_in(&response.collect().await?.to_bytes());
                    bail!(Refused { status, message })
                }
            }
        };
        self.in_time(opening).await
    }

    /// The whole body of a successful answer.
    async fn get(&self, path: &str, accept: &str) -> anyhow::Result<Bytes> {
        let body = self.open(path, accept).await?.into_body();
        self.in_time(async { Ok(body.collect().await?.to_bytes()) })
            .await
    }

    /// The text of a successful answer.
    pub async fn get_text(&self, path: &str) -> anyhow::Result<String> {
        Ok(String::from_utf8_lossy(&self.get(path, "text/plain, */*").await?).into_owned())
    }

    /// The document in a successful answer.
    pub async fn get_json(&self, path: &str, accept: &str) -> anyhow::Result<Value> {
        serde_json::from_slice(&self.get(path, accept).await?)
            .with_context(|| format!("{}{path} is not JSON", self.url))
    }

    /// Bounds a step of a request, and names this server in its error.
    pub(super) async fn in_time<T>(
        &self,
        step: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let outcome = timeout(REQUEST_TIMEOUT, step).await.context("no answer");
        (outcome.and_then(|it| it)).with_context(|| format!("cannot read from {}", self.url))
    }

    async fn send(&self, mut request: Request<Body>) -> anyhow::Result<Response<Incoming>> {
        let mut kubeconfig = Kubeconfig::read(&self.kubeconfig)?;
        if let Some([certificate, key]) = &self.front_proxy {
            kubeconfig.certificate = Some([PemFile::read(certificate)?, PemFile::read(key)?]);
        }
        let authorities = match &self.authority {
            Some(file) => PemFile::read(file)?.authorities()?,
            None => kubeconfig.authority.authorities()?,
        };
        let mut tls = client_config(&Arc::new(authorities), kubeconfig.certificate.as_ref())?;
        tls.alpn_protocols = vec![b"h2".into()];
        let uri: Uri = format!("{}{}", self.url, request.uri()).parse()?;
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let name = ServerName::try_from(self.server_name.as_deref().unwrap_or(host).to_owned())?;

        let socket = Security::default().connect_tcp(&self.url).await?;
        let stream = TlsConnector::from(Arc::new(tls)).connect(name, socket);
        let stream = stream.await.context("the TLS handshake failed")?;
        let has_http2 = stream.get_ref().1.alpn_protocol().is_some();
        ensure!(has_http2, "it does not serve HTTP/2");
        let agent = concat!("tidemark-check/", env!("CARGO_PKG_VERSION"));
        *request.uri_mut() = uri;
        let headers = request.headers_mut();
        headers.insert(USER_AGENT, agent.parse()?);
        if self.front_proxy.is_some() {
            headers.extend([AS_FRONT_PROXY]);
        } else if let Some(token) = kubeconfig.token {
            let bearer = format!("Bearer {token}").parse();
            headers.insert(
                AUTHORIZATION,
                bearer.context("the token of --kubeconfig is not one line")?,
            );
        }
        let mut sender = start_http2(stream, drop).await?;
        Ok(sender.send_request(request).await?)
    }
}

/// Whether a cache has made this answer itself.
pub fn is_from_memory<B>(response: &Response<B>) -> bool {
    response.headers().contains_key("tidemark-revision")
}

/// The status of the answer that caused `error`, if one did.
pub fn status_of(error: &anyhow::Error) -> Option<StatusCode> {
    error.downcast_ref().map(|it: &Refused| it.status)
}

/// The message of a `Status` in either encoding, or else the start of the text.
fn message_in(body: &[u8]) -> String {
    const MESSAGE: u32 = 3;
    let in_json = || {
        let status: Value = serde_json::from_slice(body).ok()?;
        status["message"].as_str().map(str::to_owned)
    };
    let in_protobuf = unwrap_envelope(body).map(|status| text(status, &[MESSAGE]));
    (in_protobuf.or_else(in_json))
        .unwrap_or_else(|| format!("{:.200}", String::from_utf8_lossy(body).trim()))
}

impl std::fmt::Display for Refused {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}: {}", self.status, self.message)
    }
}
