//! The cache as the gateway sees it: its reads, its kinds and its stored values.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use http::Response;
use http::request::Parts;
use tidemark_gateway::{Kind, Memory, Position, State};
use tidemark_history::{KeyRange, Revision, Topic};
use tidemark_kube::{Catalog, CatalogError, Continue, Definition, Request};
use tidemark_mirror::selection::Selection;
use tidemark_mirror::{Need, View};
use tidemark_net::Peer;

use crate::Cache;

/// Rights are decided from the state, so this bounds how long a revoked one can go on working.
const MAX_STALENESS: Duration = Duration::from_secs(2);

/// Every kind that is built into Kubernetes, and these custom ones.
pub fn catalog(root: &str, custom: &[Kind]) -> Result<Catalog, CatalogError> {
    // The etcd API guards secrets only under the usual root, so no other may hold them.
    let is_allowed =
        |kind: &&Definition| kind.plural != "secrets" || root.trim_end_matches('/') == "/registry";
    let built_in = Definition::all_built_in()
        .iter()
        .filter(is_allowed)
        .cloned();
    let custom = custom.iter().map(|kind| Definition {
        prefix: Some(kind.prefix.clone()),
        selectable: kind.selectable.clone(),
        ..Definition::new(
            &kind.group,
            &kind.version,
            &kind.kind,
            &kind.plural,
            kind.namespaced,
        )
    });
    let all = built_in.chain(custom).map(|definition| Definition {
        is_behind_gateway: true,
        ..definition
    });
    Catalog::of(root, all)
}

fn selectable_fields(definition: &Definition) -> Vec<String> {
    let fields = definition.indexed.iter().chain(&definition.selectable);
    fields.chain(definition.aliases.keys()).cloned().collect()
}

pub struct GatewayMemory {
    cache: Arc<Cache>,
    /// What all of Kubernetes' keys start with. Ends in `/`.
    root: Arc<str>,
    built_in: Vec<Kind>,
}

impl GatewayMemory {
    /// The cache's catalog holds the built-in kinds, and no custom ones yet.
    pub fn new(cache: Arc<Cache>, root: &str) -> Self {
        let root = format!("{}/", root.trim_end_matches('/'));
        let catalog = cache.mirror.catalog();
        let built_in = catalog.collections().iter().map(|collection| Kind {
            group: collection.group.clone(),
            version: collection.version.clone(),
            kind: collection.kind.clone(),
            plural: collection.plural.clone(),
            namespaced: collection.namespaced,
            prefix: collection.prefix[root.len()..].to_owned(),
            selectable: Definition::built_in(&collection.group, &collection.plural)
                .map(selectable_fields)
                .unwrap_or_default(),
            equivalent_versions: Definition::built_in(&collection.group, &collection.plural)
                .map(|definition| definition.equivalent_versions.clone())
                .unwrap_or_default(),
        });
        Self {
            built_in: built_in.collect(),
            root: root.into(),
            cache,
        }
    }
}

#[async_trait::async_trait]
impl Memory for GatewayMemory {
    async fn read(&self, peer: &Peer, user: &str, request: &Parts) -> Response<Body> {
        let http = self.cache.http();
        http.deliver(
            peer,
            request,
            http.serve_authorized(peer, user, None, request).await,
        )
    }

    fn built_in_kinds(&self) -> Vec<Kind> {
        self.built_in.clone()
    }

    async fn set_custom_kinds(&self, kinds: &[Kind]) -> anyhow::Result<()> {
        let catalog = catalog(&self.root, kinds)?;
        self.cache.mirror.replace_catalog(catalog).await;
        Ok(())
    }

    fn state(&self) -> Option<Box<dyn State>> {
        let mirror = &self.cache.mirror;
        let is_current = mirror.is_current_within(MAX_STALENESS);
        let view = Some(mirror.history().view()).filter(|view| is_current && view.is_whole)?;
        Some(Box::new(Stored {
            view,
            catalog: mirror.catalog(),
            root: self.root.clone(),
        }))
    }

    async fn prove_fresh(&self) -> anyhow::Result<()> {
        self.cache.mirror.fresh_view(Need::Everything).await?;
        Ok(())
    }

    async fn store_revision(&self) -> anyhow::Result<i64> {
        Ok(self
            .cache
            .mirror
            .fresh_view(Need::Changes)
            .await?
            .revision()
            .0)
    }

    fn is_own_token(&self, token: &str) -> bool {
        Continue::decode(token).is_ok()
    }
}

struct Stored {
    view: Arc<View>,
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
    fn position(&self) -> Position {
        Position {
            history: self.view.indexes.era,
            revision: self.view.revision().0,
        }
    }

    fn revision_of(&self, key: &str) -> Option<i64> {
        Some(self.view.head.get(&self.absolute(key))?.mod_revision.0)
    }

    fn value(&self, key: &str) -> Option<Vec<u8>> {
        Some(
            self.view
                .head
                .get(&self.absolute(key))?
                .value
                .read()
                .to_vec(),
        )
    }

    fn keys(&self, prefix: &str) -> Vec<String> {
        let records = self
            .view
            .head
            .range(&KeyRange::prefix(&self.absolute(prefix)));
        records.map(|record| self.relative(&record.key)).collect()
    }

    fn changed_keys(&self, prefix: &str, since: Position) -> Option<Vec<String>> {
        let (view, after) = (&self.view, Revision(since.revision));
        if since.history != view.indexes.era || after < view.floor || after > view.revision() {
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

    fn last_change(&self, prefix: &str) -> i64 {
        let (view, topic) = (
            &self.view,
            Topic::of_range(&KeyRange::prefix(&self.absolute(prefix))),
        );
        let last = view.events_on(topic, view.floor, view.revision()).last();
        last.map_or(view.floor, |event| event.revision).0
    }

    fn any_pod(&self, node: &str, namespace: &str, test: &dyn Fn(&[u8]) -> bool) -> bool {
        let path = format!("/api/v1/namespaces/{namespace}/pods");
        let query = format!("fieldSelector=spec.nodeName={node}");
        let Ok(Request::Read(read)) = Request::parse(&self.catalog, "GET", &path, &query, "")
        else {
            return false;
        };
        let mut is_found = false;
        Selection::new(&self.view, self.view.head.clone(), &read).advance(usize::MAX, |pod| {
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
        index.era = era;
        let history = History::new(HistoryId(7), Snapshot::from_sorted(Revision(5), []), index);
        Stored {
            view: history.reader().view(),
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
