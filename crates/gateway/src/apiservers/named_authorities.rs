//! The client authorities that the running kube-apiservers name in their TLS handshakes.
//!
//! The list that kube-apiserver publishes keeps a removed authority until it expires. A handshake
//! gives only subjects, but it names exactly what that process trusts at that moment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use axum::body::Body;
use hyper::client::conn::http2::SendRequest;
use parking_lot::Mutex;
use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::sign::CertifiedKey;
use tokio::time::Instant;

use super::process::Process;

/// How long a process that is not reached any more goes on counting, if nothing else changes.
const MEMORY: Duration = Duration::from_secs(600);

/// How many authorities there are of each subject, which is given in DER.
pub type Subjects = BTreeMap<Vec<u8>, usize>;

#[derive(Default)]
pub struct NamedAuthorities {
    handshakes: Mutex<Handshakes>,
    common: ArcSwap<Subjects>,
}

#[derive(Default)]
struct Handshakes {
    /// Each server's latest, by its URL.
    by_server: BTreeMap<String, Subjects>,
    /// Each process's latest. While a namesake is added node by node, one that has it shows that
    /// nothing was dropped, even if a balancer leads elsewhere or that process is restarting.
    by_process: Vec<ProcessHandshake>,
}

struct ProcessHandshake {
    url: String,
    process: Process,
    named: Subjects,
    at: Instant,
    /// Another process has dropped an authority that this one still names, so it counts only while it runs.
    is_behind: bool,
    /// It is closed once the process has ended.
    connection: SendRequest<Body>,
}

fn has_shrunk(earlier: &Subjects, later: &Subjects) -> bool {
    (earlier.iter()).any(|(subject, count)| later.get(subject) < Some(count))
}

impl NamedAuthorities {
    /// The subjects that every server names, each with the highest count at any process.
    pub fn current(&self) -> Arc<Subjects> {
        self.common.load_full()
    }

    /// Whether an authority has been removed since `earlier` was current.
    pub fn have_shrunk_since(&self, earlier: &Subjects) -> bool {
        has_shrunk(earlier, &self.common.load())
    }

    /// Takes in a server's handshake.
    pub(super) fn note(&self, url: &str, named: Subjects) {
        let mut handshakes = self.handshakes.lock();
        handshakes.by_server.insert(url.to_owned(), named);
        self.combine(&handshakes);
    }

    /// The same, if it is known which process answered on `connection`.
    pub(super) fn note_process(
        &self,
        url: &str,
        named: Subjects,
        process: &Process,
        connection: &SendRequest<Body>,
    ) {
        let mut handshakes = self.handshakes.lock();
        let known = &mut handshakes.by_process;
        let earlier = known
            .extract_if(.., |it| it.url == url && it.process == *process)
            .next();
        // A new process or a removal may be a later step of a rotation than any that has ended knew of.
        let is_news = (earlier.as_ref()).is_none_or(|earlier| has_shrunk(&earlier.named, &named));
        let has_dropped = match &earlier {
            Some(_) => is_news,
            None => (known.iter()).any(|it| {
                it.url == url && it.connection.is_closed() && has_shrunk(&it.named, &named)
            }),
        };
        known.retain_mut(|it| {
            it.is_behind |= has_dropped && has_shrunk(&it.named, &named);
            it.at.elapsed() < MEMORY && !((is_news || it.is_behind) && it.connection.is_closed())
        });
        known.push(ProcessHandshake {
            url: url.to_owned(),
            process: process.clone(),
            named: named.clone(),
            at: Instant::now(),
            is_behind: earlier.is_some_and(|it| it.is_behind && it.named == named),
            connection: connection.clone(),
        });
        handshakes.by_server.insert(url.to_owned(), named);
        self.combine(&handshakes);
    }

    /// Leaves out a server that is gone, unless no other is known.
    pub(super) fn forget(&self, url: &str) {
        let mut handshakes = self.handshakes.lock();
        if handshakes.by_server.len() > 1 && handshakes.by_server.remove(url).is_some() {
            self.combine(&handshakes);
        }
    }

    fn combine(&self, handshakes: &Handshakes) {
        let of_servers = || handshakes.by_server.values();
        let all = || of_servers().chain(handshakes.by_process.iter().map(|it| &it.named));
        let subjects = of_servers().take(1).flat_map(Subjects::keys);
        let common = subjects
            .filter(|subject| of_servers().all(|named| named.contains_key(*subject)))
            .filter_map(|subject| {
                let count = all().filter_map(|named| named.get(subject)).max()?;
                Some((subject.clone(), *count))
            });
        let common = Subjects::from_iter(common);
        if common != **self.common.load() {
            self.common.store(common.into());
        }
    }
}

/// Shows our certificate in one handshake, and keeps the subjects that the server named in it.
#[derive(Debug)]
pub struct SubjectRecorder {
    certificate: Arc<dyn ResolvesClientCert>,
    pub named: Mutex<Subjects>,
}

impl SubjectRecorder {
    pub fn new(certificate: Arc<dyn ResolvesClientCert>) -> Arc<Self> {
        let named = Mutex::default();
        Arc::new(Self { certificate, named })
    }
}

impl ResolvesClientCert for SubjectRecorder {
    fn resolve(&self, named: &[&[u8]], schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        let mut counts = self.named.lock();
        for subject in named {
            *counts.entry(subject.to_vec()).or_default() += 1;
        }
        self.certificate.resolve(named, schemes)
    }

    fn has_certs(&self) -> bool {
        self.certificate.has_certs()
    }
}

#[tokio::test]
async fn a_process_that_ends_after_another_has_dropped_a_namesake_stops_counting() {
    use hyper_util::rt::{TokioExecutor, TokioIo};

    // The drop comes by a reload of the file, or by a restart.
    for after_drop in ["a", "a again"] {
        let (authorities, mut running) = (NamedAuthorities::default(), BTreeMap::new());
        for name in ["a", "a again", "b"] {
            let (near, far) = tokio::io::duplex(1 << 16);
            let opening =
                hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(near));
            running.insert(name, (opening.await.unwrap(), far));
        }
        let senders = BTreeMap::from_iter(running.iter().map(|(name, it)| (*name, it.0.0.clone())));
        let names = |process: &str, count| {
            let (url, named) = (&process[..1], Subjects::from([(vec![7], count)]));
            authorities.note_process(url, named, &Process(process.into()), &senders[process]);
            authorities.current()[&vec![7]]
        };
        assert_eq!([names("a", 2), names("b", 2)], [2, 2]);
        running.retain(|name, _| *name != "a" || after_drop == "a");
        assert_eq!([names(after_drop, 1), names("b", 2)], [2, 2]);
        running.remove("b");
        authorities.forget("b");
        assert_eq!(names(after_drop, 1), 1);
    }
}
