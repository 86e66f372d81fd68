//! The cache as the gateway sees it: its reads, its kinds and its stored values.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use http::header::ACCEPT;
use http::request::Parts;
use http::{HeaderMap, Response};
use tidemark_gateway::{
    Ending, Hashing, HistoryEnded, Kind, KindFailing, KindName, Memory, OwnToken, Position,
    Recording, State, Supply, early_prefixes, is_long_running,
};
use tidemark_history::{HistoryId, KeyRange, Revision, Topic};
use tidemark_kube::{
    Catalog, CatalogError, Collection, Continue, Definition, Expiry, Request, Status,
};
use tidemark_mirror::selection::Selection;
use tidemark_mirror::source::Age;
use tidemark_mirror::{Excerpt, Excerpted, Mirror, Need, Settings, Snapshot, Unproven, View};
use tidemark_net::threads::run_apart;
use tidemark_net::{Identity, Peer};
use tidemark_proto::etcdserverpb::PutRequest;
use tidemark_replica::Validity;
use tokio::sync::watch;

use super::defaults::{HeldDefaults, Keys};
use super::own_keys;
use super::shown::{Shown, Surroundings, follow, give};
use crate::Cache;
use crate::advance::is_single_change;
use crate::http::error_event;
use crate::refused_write::is_refused_write;

/// Rights are decided from the state, so this bounds how long a revoked one can go on working.
const MAX_STALENESS: Duration = Duration::from_secs(2);
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// Every kind that is built into Kubernetes.
fn built_in(root: &str) -> impl Iterator<Item = Definition> {
    // The etcd API guards secrets only under the usual root, so no other may hold them.
    let has_secrets = root.trim_end_matches('/') == "/registry";
    let all = Definition::all_built_in().iter();
    all.filter(move |kind| has_secrets || kind.plural != "secrets")
        .cloned()
}

pub(super) fn catalog_of(
    root: &str,
    kinds: impl Iterator<Item = Definition>,
) -> Result<Catalog, CatalogError> {
    let all = kinds.map(|definition| Definition {
        is_behind_gateway: true,
        ..definition
    });
    Catalog::of(root, all)
}

/// What the mirror decodes, so that the histories of the built-in kinds can share its records.
pub fn catalog(root: &str) -> Result<Catalog, CatalogError> {
    catalog_of(root, built_in(root))
}

pub(super) fn definition_of(kind: &Kind) -> Definition {
    let custom = || Definition {
        prefix: Some(kind.prefix.clone()),
        selectable: kind.selectable.clone(),
        ..Definition::new(
            &kind.group,
            &kind.version,
            &kind.kind,
            &kind.plural,
            kind.namespaced,
        )
    };
    Definition::built_in(&kind.group, &kind.plural).map_or_else(custom, Clone::clone)
}

fn selectable_fields(definition: &Definition) -> Vec<String> {
    let fields = definition.indexed.iter().chain(&definition.selectable);
    fields.chain(definition.aliases.keys()).cloned().collect()
}

/// kube-apiserver has protobuf for two built-in kinds that the cache reads only as JSON:
/// definitions and APIServices.
pub(super) fn lacks_first_choice(collection: &Collection, request: &Parts) -> bool {
    let is_built_in = || Definition::built_in(&collection.group, &collection.plural).is_some();
    let accept = request.headers.get(ACCEPT).and_then(|it| it.to_str().ok());
    let first = accept.and_then(|accept| accept.split(',').next());
    !collection.has_protobuf()
        && first.is_some_and(|first| first.contains("protobuf") && !first.contains("as="))
        && is_built_in()
}

fn is_list_of_one_namespace(request: &Parts) -> bool {
    let mut segments = request.uri.path().rsplit('/');
    segments.nth(2) == Some("namespaces") && !is_long_running(request)
}

pub(super) fn kinds_in(catalog: &Catalog, root: &str) -> Vec<Kind> {
    let kinds = catalog.collections().iter().map(|collection| Kind {
        group: collection.group.clone(),
        version: collection.version.clone(),
        kind: collection.kind.clone(),
        plural: collection.plural.clone(),
        namespaced: collection.namespaced,
        prefix: collection.prefix[root.len()..].to_owned(),
        selectable: Definition::built_in(&collection.group, &collection.plural)
            .map(selectable_fields)
            .unwrap_or_default(),
        has_protobuf: collection.has_protobuf(),
    });
    kinds.collect()
}

/// See [`Memory::expiry_event`].
pub(super) fn expiry_event(content_type: &str, message: String) -> Bytes {
    let status = Status::expired(Expiry::SplitRevision, message);
    let (_, event) = error_event::encode(&status, content_type, false);
    event.into()
}

/// See [`Memory::own_token`]. `identity` is that of the present history.
pub(super) fn own_token(token: &str, identity: HistoryId, root: &str) -> Option<OwnToken> {
    let token = Continue::decode(token).ok()?;
    let is_current = token.identity == identity;
    let key = token
        .next_key
        .strip_prefix(root.as_bytes())
        .filter(|_| is_current);
    Some(OwnToken {
        revision: token.revision.0,
        next_key: key.and_then(|key| String::from_utf8(key.to_vec()).ok()),
    })
}

pub struct GatewayMemory {
    cache: Arc<Cache>,
    mirror: Arc<Mirror>,
    /// What all of Kubernetes' keys start with. Ends in `/`.
    root: Arc<str>,
    /// All that rights and resumes need of the store, but for the pods.
    excerpt: Arc<Excerpt>,
    defaults: HeldDefaults,
    window: Settings,
    listening: SocketAddr,
    built_in: Vec<Kind>,
}

impl GatewayMemory {
    /// `window` bounds the past that is kept of each kind.
    pub fn new(
        cache: Arc<Cache>,
        mirror: Arc<Mirror>,
        root: &str,
        window: Settings,
        listening: SocketAddr,
    ) -> Self {
        let root = format!("{}/", root.trim_end_matches('/'));
        let built_in = kinds_in(&mirror.catalog(), &root);
        // The stored services show whether theirs is a form that a restart of kube-apiserver can change.
        let services = built_in.iter().filter(|it| it.resource() == "services");
        let prefixes = early_prefixes().chain(services.map(|it| it.prefix.clone()));
        let keys = Keys::new(&root);
        // The holders' keys start with the record's.
        let prefixes = prefixes
            .map(|it| format!("{root}{it}"))
            .chain([keys.record.clone()]);
        let ranges = prefixes.map(|it| KeyRange::prefix(it.as_bytes()));
        let excerpt = Excerpt::start(mirror.clone(), ranges.collect());
        Self {
            built_in,
            defaults: HeldDefaults::new(mirror.clone(), excerpt.clone(), keys, cache.clone()),
            excerpt,
            root: root.into(),
            window,
            listening,
            cache,
            mirror,
        }
    }
}

#[async_trait::async_trait]
impl Memory for GatewayMemory {
    async fn read(
        &self,
        peer: &Peer,
        user: Identity<'_>,
        kind: &KindName,
        request: &Parts,
    ) -> Response<Body> {
        let http = self.cache.http();
        let shown = self.cache.shown_kinds.get(kind);
        let outcome = match &shown {
            Some(shown) if lacks_first_choice(&shown.catalog().collections()[0], request) => {
                Err(Status::not_shown())
            }
            // One unreadable object stops the kind, but kube-apiserver can still list every other
            // namespace. Wider reads would fail there too, so they go on waiting.
            Some(shown) => tokio::select! {
                biased;
                outcome = http.serve_authorized(peer, user, shown.catalog(), shown.clone(), request) => outcome,
                () = shown.failing(), if is_list_of_one_namespace(request) => {
                    let mut refusal = http.deliver(peer, request, Err(Status::not_shown()));
                    refusal.extensions_mut().insert(KindFailing);
                    return refusal;
                }
            },
            None => Err(Status::not_shown()),
        };
        // Unlike a watch, a list that is too old for the window may not be for the store.
        let outcome = outcome.map_err(|refusal| match refusal.code {
            410 => Status::not_shown(),
            _ => refusal,
        });
        let has_met_end = outcome.is_err() && shown.is_some_and(|it| it.has_ended());
        let mut response = http.deliver(peer, request, outcome);
        if has_met_end {
            response.extensions_mut().insert(HistoryEnded);
        }
        response
    }

    async fn give_to_peer(
        &self,
        kind: &KindName,
        waits: bool,
        question: &HeaderMap,
    ) -> Result<Response<Body>, String> {
        let shown = self.cache.shown_kinds.get(kind);
        let shown = shown.ok_or("the cache does not follow the kind")?;
        (give(shown, waits, question, || self.is_sick()).await).map_err(|why| format!("{why:#}"))
    }

    fn built_in_kinds(&self) -> Vec<Kind> {
        self.built_in.clone()
    }

    async fn follow(&self, kind: &Kind, mut supply: Supply) -> Ending {
        if let Some(definition) = &mut supply.definition {
            definition.key.insert_str(0, &self.root);
        }
        let mut definition = definition_of(kind);
        if definition.differs_by_release() {
            definition.minor_release = supply.archive.minor_release().await;
        }
        let catalog = match catalog_of(&self.root, [definition].into_iter()) {
            Ok(catalog) => catalog,
            Err(why) => return Ending::Unsupported(why.to_string()),
        };
        let (shown, history) = Shown::new(self.mirror.clone(), catalog);
        let _entered = self.cache.shown_kinds.enter(kind.name(), shown.clone());
        let is_shown_by_watches = kind.is_shown_by_watches();
        run_apart(follow(
            shown,
            history,
            Surroundings {
                settings: self.window.clone(),
                excerpt: self.excerpt.clone(),
                own_keys: self.defaults.keys.clone(),
                listening: self.listening,
            },
            is_shown_by_watches,
            supply,
        ))
        .await
    }

    async fn finish(&self, kind: &KindName) {
        if let Some(shown) = self.cache.shown_kinds.get(kind) {
            shown.finish().await;
        }
    }

    fn state(&self) -> Option<Box<dyn State>> {
        let is_current = self.mirror.is_current_within(MAX_STALENESS);
        self.last_state().filter(|_| is_current)
    }

    fn has_lost_touch(&self) -> bool {
        !self
            .mirror
            .is_current_within(super::outages::USUAL_STALENESS)
            && self.excerpt.latest().is_some()
    }

    fn is_sick(&self) -> bool {
        (self.cache.shedding.latest()).is_some_and(|it| it.advice.report.weight < 1.0)
    }

    fn last_state(&self) -> Option<Box<dyn State>> {
        let mirror = &self.mirror;
        let Excerpted { view, state } = self.excerpt.latest()?;
        Some(Box::new(Stored {
            view,
            state,
            catalog: mirror.catalog(),
            root: self.root.clone(),
        }))
    }

    async fn prove_fresh(&self) -> anyhow::Result<()> {
        self.excerpt.view(Age::Fresh).await?;
        Ok(())
    }

    async fn has_many_pods(&self) -> bool {
        let key = self.defaults.keys.comparisons.clone() + "pods";
        self.store_revision().await.is_ok()
            && (own_keys::read(&self.mirror, &key).await).is_some_and(|it| it.mod_revision > 0)
    }

    async fn await_whole_state(&self) {
        while let Err(Unproven::Filling) = self.mirror.any_view(Need::Everything).await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    async fn store_revision(&self) -> anyhow::Result<i64> {
        Ok(self.mirror.fresh_view(Need::Changes).await?.revision().0)
    }

    fn restores(&self) -> u64 {
        self.mirror
            .era()
            .0
            .saturating_sub(tidemark_mirror::Era::FIRST.0)
    }

    async fn validity(&self) -> Validity {
        self.mirror.wait_for_restore_check().await;
        self.mirror.validity()
    }

    fn is_store_unchecked(&self) -> bool {
        self.mirror.store_kind().is_etcd() && !self.mirror.has_checked_upstream()
    }

    fn prefix_since(&self) -> Result<i64, String> {
        let definitions = self.mirror.definitions();
        definitions.check_ready()?;
        Ok(definitions.current().since().0)
    }

    fn expire_watch(&self, peer: &Peer, request: &Parts, message: String) -> Response<Body> {
        (self.cache.http()).end_watch(
            peer,
            request,
            Status::expired(Expiry::OtherHistory, message),
        )
    }

    fn note_expiry(&self, cause: Expiry, message: String) {
        (self.cache.http().metrics).count_refusal(&Status::expired(cause, message));
    }

    fn hold_defaults(&self, name: &str) -> watch::Receiver<Recording> {
        self.defaults.hold(name)
    }

    async fn release_defaults(&self) {
        self.defaults.release_all().await;
    }

    fn shown_forms(&self, kind: &KindName) -> Option<Hashing> {
        self.cache.shown_kinds.get(kind)?.hash_forms()
    }

    async fn put_own_key(
        &self,
        key: &str,
        written_at: i64,
        value: Vec<u8>,
    ) -> Result<bool, String> {
        let key = format!("{}{key}", self.root);
        let put = PutRequest {
            key: key.clone().into(),
            value: value.into(),
            ..PutRequest::default()
        };
        let unchanged = [(put.key.clone(), Revision(written_at))];
        let writing = own_keys::put_if_written_at(&self.mirror, unchanged, put);
        match tokio::time::timeout(WRITE_TIMEOUT, writing).await {
            Ok(Err(why)) if is_refused_write(&why) => Err(format!("{key}: {}", why.message())),
            outcome => Ok(matches!(outcome, Ok(Ok(true)))),
        }
    }

    fn is_single_change(&self, revision: i64) -> bool {
        is_single_change(&self.mirror.history().view(), Revision(revision))
    }

    async fn leave_split_revision(&self) {
        if self.mirror.is_current_within(MAX_STALENESS) {
            self.cache.http().advancer.leave_split_revision().await;
        }
    }

    fn expiry_event(&self, content_type: &str, message: String) -> Bytes {
        expiry_event(content_type, message)
    }

    fn own_token(&self, token: &str) -> Option<OwnToken> {
        own_token(token, self.mirror.history().view().identity, &self.root)
    }
}

struct Stored {
    view: Arc<View>,
    /// See [`Excerpted::state`].
    state: Snapshot,
    catalog: Arc<Catalog>,
    root: Arc<str>,
}

impl Stored {
    fn absolute(&self, key: &str) -> Vec<u8> {
        [self.root.as_bytes(), key.as_bytes()].concat()
    }

    fn relative(&self, key: &[u8]) -> String {
        String::from_utf8_lossy(&key[self.root.len()..]).into_owned()
    }
}

impl State for Stored {
    fn is_whole(&self) -> bool {
        self.view.has_state
    }

    fn position(&self) -> Position {
        Position {
            history: self.view.indexes.era.0,
            revision: self.view.revision().0,
        }
    }

    fn revision_of(&self, key: &str) -> Option<i64> {
        Some(self.state.get(&self.absolute(key))?.mod_revision.0)
    }

    fn value(&self, key: &str) -> Option<Vec<u8>> {
        Some(self.state.get(&self.absolute(key))?.value.read().to_vec())
    }

    fn keys(&self, prefix: &str) -> Vec<String> {
        let records = self.state.range(&KeyRange::prefix(&self.absolute(prefix)));
        records.map(|record| self.relative(&record.key)).collect()
    }

    fn changed_keys(&self, prefix: &str, since: Position) -> Option<Vec<String>> {
        let (view, after) = (&self.view, Revision(since.revision));
        if since.history != view.indexes.era.0 || after < view.floor || after > view.revision() {
            return None;
        }
        let range = KeyRange::prefix(&self.absolute(prefix));
        let topic = Topic::of_range(&range);
        let keys = view
            .events_on(topic, after, view.revision())
            .map(|event| &event.record.key);
        Some(
            keys.filter(|key| range.contains(key))
                .map(|key| self.relative(key))
                .collect(),
        )
    }

    fn any_pod(&self, node: &str, namespace: &str, test: &dyn Fn(&[u8]) -> bool) -> bool {
        let path = format!("/api/v1/namespaces/{namespace}/pods");
        let query = format!("fieldSelector=spec.nodeName={node}");
        let Ok(Request::Read(read)) = Request::parse(&self.catalog, "GET", &path, &query, "")
        else {
            return false;
        };
        let mut is_found = false;
        Selection::new(&self.view, self.state.clone(), &read).advance(usize::MAX, |pod| {
            is_found = test(&pod.value.read());
            !is_found
        });
        is_found
    }
}

#[test]
fn a_position_means_nothing_after_a_restore_that_kept_the_identity() {
    use tidemark_history::{History, HistoryId};
    use tidemark_mirror::{Index, Snapshot};

    let catalog = Arc::new(Catalog::new("/registry/", "").unwrap());
    let [before, after] = [1, 2].map(|era| {
        let mut index = Index::assemble(catalog.clone(), Vec::new());
        index.era = tidemark_mirror::Era(era);
        let history = History::new(HistoryId(7), Snapshot::from_sorted(Revision(5), []), index);
        Stored {
            view: history.reader().view(),
            state: history.draft().head.clone(),
            catalog: catalog.clone(),
            root: "/registry/".into(),
        }
    });
    let changed = |state: &Stored| state.changed_keys("rolebindings/", before.position());
    assert_eq!(
        (changed(&before), changed(&after)),
        (Some(Vec::new()), None)
    );
}
