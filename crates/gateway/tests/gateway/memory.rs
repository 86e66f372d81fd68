//! A cache with one built-in kind.

use std::collections::BTreeMap;
use std::convert::Infallible;

use axum::body::Body;
use futures::StreamExt;
use http::Response;
use http::request::Parts;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tidemark_gateway::{
    Ending, HistoryEnded, Kind, KindName, Memory, OwnToken, Position, Recording, Showing, State,
    Supply, Withdrawn,
};
use tidemark_net::Peer;
use tidemark_replica::{Validity, Verdict};
use tokio::sync::watch;

use crate::world::eventually;

pub const REVISION: i64 = 100;
/// The only one that changed several objects.
pub const SPLIT_REVISION: i64 = 60;
pub const RECORD: &str = "tidemark%defaults";

#[derive(Clone, Default)]
pub struct Contents {
    pub is_filling: bool,
    pub is_sick: bool,
    /// Whether the store does not even tell its revision.
    pub is_cut_off: bool,
    /// How long each question for that waits, and how many there have been.
    pub revision_delay: Option<std::time::Duration>,
    pub revisions_asked_for: usize,
    pub was_restored: bool,
    pub verdict: Verdict,
    /// What `verdict` becomes with the next probe.
    pub unnoticed_verdict: Option<Verdict>,
    /// By name. New ones are recorded at once.
    pub defaults: BTreeMap<String, watch::Sender<Recording>>,
    /// Whether its state is too old for [`Memory::state`], and has APIServices that no survey has seen.
    pub lags_with_news: bool,
    pub pods: Vec<Value>,
    /// The cache's own keys. All count as written just after [`REVISION`].
    pub own_keys: BTreeMap<String, Vec<u8>>,
    /// Those that the cache gets only with its next proof.
    pub unseen_own_keys: BTreeMap<String, Vec<u8>>,
    pub is_full: bool,
    /// Whether the defaults that it holds stay out of [`RECORD`].
    pub is_slow_to_record: bool,
    /// A read with the option `slow=1` sets this, and waits until it is cleared.
    pub has_slow_read: bool,
    /// How many lists it has been shown.
    pub lists: usize,
    /// How following the kind ends, at the next showing.
    pub ending: Option<Ending>,
    /// How many reads have met that history meanwhile.
    pub reads_after_ending: usize,
    /// Whether its CRD always has a later write than any survey has seen.
    pub has_busy_definition: bool,
    /// Whether its default namespace is another cluster's.
    pub has_other_prefix: bool,
    /// How often it was asked to leave a revision of several changes.
    pub advances: usize,
    /// Whether the kind's JSON differs by release, and the release whose JSON the latest history writes.
    pub differs_by_release: bool,
    pub minor_release: Option<u32>,
    /// That of the latest history.
    pub long_past: Option<tidemark_gateway::LongPast>,
    pub other_caches: Option<tidemark_gateway::OtherCaches>,
    /// That of the latest read.
    pub server_timeout: Option<tidemark_gateway::ServerTimeout>,
}

#[derive(Default)]
pub struct FakeMemory(pub Mutex<Contents>);

impl FakeMemory {
    /// Changes what the store's record says of all the defaults that have ever been held.
    pub fn record(&self, recording: Recording) {
        for sender in self.0.lock().defaults.values() {
            sender.send_replace(recording.clone());
        }
    }

    /// The releases whose defaults are being held.
    pub fn held_releases(&self) -> Vec<String> {
        let contents = self.0.lock();
        let held = contents.defaults.iter().filter(|(_, it)| !it.is_closed());
        let release = |name: &str| name.split(' ').next().unwrap().to_owned();
        held.map(|(name, _)| release(name)).collect()
    }
}

pub fn record_of(names: &[String]) -> Vec<u8> {
    json!({"defaults": names, "since": 0}).to_string().into()
}

pub fn pods(count: usize) -> Vec<Value> {
    let pod = |index| json!({"metadata": {"namespace": "a", "name": format!("p{index}"), "resourceVersion": "7"}});
    (0..count).map(pod).collect()
}

/// The page of a list that a request asks for. A continue token is a position.
pub fn page(items: &[Value], revision: i64, request: &Parts) -> Value {
    let number = |name: &str| {
        let mut options = request.uri.query()?.split('&');
        options.find_map(|option| option.strip_prefix(name)?.parse::<usize>().ok())
    };
    let start = number("continue=").unwrap_or(0);
    let end = number("limit=").map_or(items.len(), |limit| items.len().min(start + limit));
    let next = (end < items.len()).then(|| end.to_string());
    json!({"metadata": {"resourceVersion": revision.to_string(), "continue": next.unwrap_or_default()}, "items": items[start..end]})
}

#[async_trait::async_trait]
impl Memory for FakeMemory {
    fn has_lost_touch(&self) -> bool {
        false
    }

    fn is_sick(&self) -> bool {
        self.0.lock().is_sick
    }

    async fn read(
        &self,
        _: &Peer,
        _: tidemark_net::Identity<'_>,
        _: &KindName,
        request: &Parts,
    ) -> Response<Body> {
        if request.uri.query() == Some("slow=1") {
            self.0.lock().has_slow_read = true;
            eventually("the read may go on", || !self.0.lock().has_slow_read).await;
        }
        self.0.lock().server_timeout = request.extensions.get().cloned();
        let pods = self.0.lock().pods.clone();
        let name = request.uri.path().rsplit('/').next().unwrap();
        let response = Response::builder().header("served-by", "memory");
        let response = match (
            request.uri.query(),
            pods.iter().find(|pod| pod["metadata"]["name"] == name),
        ) {
            _ if self.0.lock().ending.is_some() => {
                self.0.lock().reads_after_ending += 1;
                (response.status(429).extension(HistoryEnded)).body(Body::empty())
            }
            (Some("unknownOption=1"), _) => response.status(400).body(Body::empty()),
            (Some("continue=ours"), _) => response.status(500).body(Body::empty()),
            (Some("watch=1"), _) => {
                let silence = futures::stream::pending::<Result<Vec<u8>, Infallible>>();
                let Withdrawn(end) = request.extensions.get().cloned().unwrap();
                response.body(Body::from_stream(silence.take_until(end.cancelled_owned())))
            }
            (_, Some(pod)) => response.body(pod.to_string().into()),
            (_, None) => response.body(page(&pods, REVISION, request).to_string().into()),
        };
        response.unwrap()
    }

    async fn give_to_peer(
        &self,
        _: &KindName,
        _: bool,
        _: &http::HeaderMap,
    ) -> Result<Response<Body>, String> {
        let response = Response::builder().header("served-by", "memory");
        Ok(response.body(Body::empty()).unwrap())
    }

    fn built_in_kinds(&self) -> Vec<Kind> {
        vec![Kind {
            version: "v1".into(),
            kind: "Pod".into(),
            plural: "pods".into(),
            namespaced: true,
            prefix: "pods/".into(),
            selectable: vec!["spec.nodeName".into(), "spec.hostNetwork".into()],
            ..Kind::default()
        }]
    }

    async fn follow(&self, _: &Kind, mut supply: Supply) -> Ending {
        if self.0.lock().differs_by_release {
            let release = supply.archive.minor_release().await;
            self.0.lock().minor_release = release;
        }
        self.0.lock().long_past = Some(supply.long_past);
        self.0.lock().other_caches = Some(supply.other_caches);
        while let Some(showing) = supply.showings.recv().await {
            let mut contents = self.0.lock();
            contents.lists += usize::from(matches!(showing, Showing::Listed(_)));
            if let Some(ending) = contents.ending.take() {
                return ending;
            }
        }
        Ending::Broken
    }

    async fn finish(&self, _: &KindName) {}

    fn state(&self) -> Option<Box<dyn State>> {
        self.last_state().filter(|_| !self.0.lock().lags_with_news)
    }

    fn last_state(&self) -> Option<Box<dyn State>> {
        let contents = self.0.lock().clone();
        (!contents.is_filling).then(|| Box::new(contents) as _)
    }

    async fn prove_fresh(&self) -> anyhow::Result<()> {
        // A real proof takes a round trip. Without one, a task that waits for a state would starve the test.
        tokio::task::yield_now().await;
        anyhow::ensure!(!self.0.lock().is_filling, "it is filling");
        let contents = &mut *self.0.lock();
        contents.own_keys.append(&mut contents.unseen_own_keys);
        Ok(())
    }

    async fn store_revision(&self) -> anyhow::Result<i64> {
        let delay = self.0.lock().revision_delay;
        if let Some(delay) = delay {
            tokio::time::sleep(delay).await;
        }
        let mut contents = self.0.lock();
        contents.revisions_asked_for += 1;
        anyhow::ensure!(!contents.is_cut_off, "the store does not answer");
        contents.verdict = contents
            .unnoticed_verdict
            .take()
            .unwrap_or(contents.verdict);
        Ok(REVISION)
    }

    fn restores(&self) -> u64 {
        self.0.lock().was_restored.into()
    }

    async fn validity(&self) -> Validity {
        Validity {
            verdict: self.0.lock().verdict,
            ..Validity::default()
        }
    }

    fn expire_watch(&self, _: &Peer, _: &Parts, message: String) -> Response<Body> {
        let event = json!({"type": "ERROR", "object": {"code": 410, "message": message}});
        Response::new(event.to_string().into())
    }

    fn hold_defaults(&self, name: &str) -> watch::Receiver<Recording> {
        let mut contents = self.0.lock();
        if !contents.is_slow_to_record {
            let mut names = Vec::from_iter(contents.defaults.keys().cloned());
            names.push(name.into());
            contents.own_keys.insert(RECORD.into(), record_of(&names));
        }
        let recorded = || watch::Sender::new(Recording::Since(0));
        let recording = contents.defaults.entry(name.into());
        recording.or_insert_with(recorded).subscribe()
    }

    async fn put_own_key(&self, key: &str, _: i64, value: Vec<u8>) -> Result<bool, String> {
        let mut contents = self.0.lock();
        if contents.is_full {
            return Err("it is full".into());
        }
        contents.own_keys.insert(key.into(), value);
        Ok(true)
    }

    fn is_single_change(&self, revision: i64) -> bool {
        revision != SPLIT_REVISION
    }

    async fn leave_split_revision(&self) {
        self.0.lock().advances += 1;
    }

    fn expiry_event(&self, _: &str, _: String) -> bytes::Bytes {
        "too old\n".into()
    }

    fn own_token(&self, token: &str) -> Option<OwnToken> {
        token.starts_with("ours").then_some(OwnToken {
            revision: REVISION,
            next_key: token.strip_prefix("ours-at-").map(String::from),
        })
    }
}

impl State for Contents {
    fn position(&self) -> Position {
        Position {
            history: 1,
            revision: REVISION,
        }
    }

    fn revision_of(&self, key: &str) -> Option<i64> {
        if self.lags_with_news && key.contains("/apiservices/") || self.own_keys.contains_key(key) {
            return Some(REVISION + 1);
        }
        let revision = 7 + i64::from(self.has_other_prefix);
        let is_definition = key.contains("/customresourcedefinitions/pods.");
        if is_definition && self.has_busy_definition {
            return Some(REVISION + 1);
        }
        (key == "namespaces/default" || key.starts_with("pods/") || is_definition)
            .then_some(revision)
    }

    fn value(&self, key: &str) -> Option<Vec<u8>> {
        self.own_keys.get(key).cloned()
    }

    fn keys(&self, _: &str) -> Vec<String> {
        Vec::new()
    }

    fn changed_keys(&self, _: &str, _: Position) -> Option<Vec<String>> {
        Some(Vec::new())
    }

    fn any_pod(&self, _: &str, _: &str, _: &dyn Fn(&[u8]) -> bool) -> bool {
        false
    }
}
