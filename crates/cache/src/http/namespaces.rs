//! Namespaces, for clients that look for them first. None is stored, and objects may be written to any.
//!
//! So a get finds every name. A list has `default` and those that hold objects, and a watch looks at
//! those again each second.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures::StreamExt;
use http::Response;
use serde_json::json;
use tidemark_history::{KeyRange, Revision, ValueRef};
use tidemark_kube::{
    Decoded, EventType, Freshness, ListMeta, Renderer, Status, Stored, Verb, WatchStart, decode,
};
use tidemark_mirror::Snapshot;
use tidemark_mirror::source::State;
use tokio::time::{Instant, sleep};

use super::objects::unix_time;
use super::{Call, response};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A watch that names no timeout ends after this.
const LIFETIME: Duration = Duration::from_mins(30);

type Names = BTreeSet<String>;

pub async fn answer(call: &Arc<Call>) -> Result<Response<Body>, Status> {
    let State {
        view,
        snapshot: head,
        ..
    } = all_keys(call).await?;
    let at = |revision: Revision| {
        if revision > head.revision {
            return Err(Status::too_large_revision(revision, head.revision));
        }
        let state = State::at(view.clone(), revision);
        state.map(|it| it.snapshot).map_err(|why| call.refused(why))
    };
    let body = match call.read.verb {
        Verb::Get(_) => {
            let name = call.read.collection().name_of(&call.read.keys.start).name;
            let (namespace, mut body) = (
                Namespace::new(call, &String::from_utf8_lossy(name)),
                Vec::new(),
            );
            (call.read.renderer()).object(&mut body, namespace.at(head.revision), unix_time())?;
            body
        }
        Verb::List {
            freshness: Freshness::Exact(revision),
            ..
        } => list(call, &at(revision)?)?,
        Verb::List { .. } => list(call, &head)?,
        Verb::Watch { start, .. } => {
            let known = match start {
                WatchStart::State { .. } => Ok(Names::new()),
                WatchStart::Now => Ok(in_use(call, &head)),
                WatchStart::After(revision) => at(revision).map(|it| in_use(call, &it)),
            };
            return watch(call.clone(), known, &head);
        }
    };
    Ok(response(call.read.format.encoding.content_type(), body))
}

async fn all_keys(call: &Call) -> Result<State, Status> {
    let mirror = call.api.store.mirror().ok_or_else(Status::unknown_path)?;
    call.ask(mirror.all_keys()).await
}

fn list(call: &Call, snapshot: &Snapshot) -> Result<Vec<u8>, Status> {
    let (revision, renderer) = (snapshot.revision, call.read.renderer());
    let all = selected(call, &in_use(call, snapshot));
    let lengths = all.iter().map(|it| renderer.prepare(it.at(revision)));
    let meta = ListMeta {
        revision,
        item_bytes: lengths.sum::<Result<_, _>>()?,
        ..ListMeta::default()
    };
    let mut body = Vec::new();
    renderer.list_head(&mut body, &meta);
    for (nth, namespace) in all.iter().enumerate() {
        renderer.list_item(&mut body, namespace.at(revision), nth == 0, unix_time())?;
    }
    body.extend(renderer.list_tail());
    Ok(body)
}

/// `known` is what the client has. If that is lost, it is told so in an event, which all clients act on.
fn watch(
    call: Arc<Call>,
    known: Result<Names, Status>,
    head: &Snapshot,
) -> Result<Response<Body>, Status> {
    let encoding = call.read.format.encoding;
    let mut watcher = match known {
        Ok(known) => Watcher {
            known,
            renderer: call.read.renderer(),
        },
        Err(status) => {
            return Ok(response(
                encoding.watch_content_type(),
                status.event(encoding),
            ));
        }
    };
    let (seat, mut first) = (call.admit_watch()?, watcher.events_until(&call, head));
    if let Verb::Watch {
        start: WatchStart::State {
            end_bookmark: true, ..
        },
        ..
    } = call.read.verb
    {
        watcher
            .renderer
            .initial_events_end(&mut first, head.revision);
    }
    let (ends, mut revision) = (
        Instant::now() + call.read.timeout.map_or(LIFETIME, |it| it.min(LIFETIME)),
        head.revision,
    );
    let chunks = async_stream::stream! {
        let _seat = seat;
        yield first;
        while Instant::now() < ends && let Some(head) = next_head(&call).await {
            revision = head.revision;
            let events = watcher.events_until(&call, &head);
            drop(head);
            yield events;
        }
        if let Verb::Watch { bookmarks: true, .. } = call.read.verb {
            let mut bookmark = Vec::new();
            watcher.renderer.bookmark(&mut bookmark, revision);
            yield bookmark;
        }
    };
    let chunks = chunks.filter(|it| std::future::ready(!it.is_empty()));
    Ok(response(
        encoding.watch_content_type(),
        Body::from_stream(chunks.map(Ok::<_, Infallible>)),
    ))
}

/// `None` if the client should resume, perhaps at another cache.
async fn next_head(call: &Call) -> Option<Snapshot> {
    tokio::select! {
        biased;
        () = call.transfer.connection.closing() => None,
        () = sleep(POLL_INTERVAL) => Some(all_keys(call).await.ok()?.snapshot),
    }
}

struct Watcher {
    known: Names,
    renderer: Renderer,
}

impl Watcher {
    fn events_until(&mut self, call: &Call, head: &Snapshot) -> Vec<u8> {
        let (present, mut events) = (in_use(call, head), Vec::new());
        for (event, names) in [
            (EventType::Added, &present - &self.known),
            (EventType::Deleted, &self.known - &present),
        ] {
            for namespace in selected(call, &names) {
                let written = self.renderer.event(
                    &mut events,
                    event,
                    namespace.at(head.revision),
                    unix_time(),
                );
                written.expect("a namespace has both encodings");
            }
        }
        self.known = present;
        events
    }
}

/// Takes one lookup for each namespace of each collection, however many objects there are.
fn in_use(call: &Call, snapshot: &Snapshot) -> Names {
    let mut names = Names::from(["default".into()]);
    let collections = call.definitions.catalog.collections().iter();
    for collection in collections.filter(|it| it.namespaced && !it.secret) {
        let mut rest = KeyRange::prefix(collection.prefix.as_bytes());
        while let Some(key) = snapshot.range(&rest).next().map(|it| it.key.clone()) {
            rest.start = match str::from_utf8(collection.name_of(&key).namespace) {
                Ok("") | Err(_) => KeyRange::successor(&key),
                Ok(name) => {
                    names.insert(name.into());
                    let keys = KeyRange::prefix(&collection.namespace_prefix(name));
                    keys.end.expect("the prefix ends in a slash")
                }
            };
        }
    }
    names
}

fn selected(call: &Call, names: &Names) -> Vec<Namespace> {
    let all = names.iter().map(|name| Namespace::new(call, name));
    all.filter(|it| call.read.selector.matches(&it.key, &it.decoded))
        .collect()
}

struct Namespace {
    key: Vec<u8>,
    value: Vec<u8>,
    decoded: Decoded,
}

impl Namespace {
    fn new(call: &Call, name: &str) -> Self {
        let collection = call.read.collection();
        let metadata = json!({"name": name, "labels": {"kubernetes.io/metadata.name": name}});
        let object = json!({"metadata": metadata, "spec": {}, "status": {"phase": "Active"}});
        let value = object.to_string().into_bytes();
        Self {
            key: collection.key("", name),
            decoded: decode(collection, &value),
            value,
        }
    }

    fn at(&self, revision: Revision) -> Stored<'_> {
        Stored {
            key: &self.key,
            value: ValueRef::Slice(&self.value),
            decoded: &self.decoded,
            revision,
        }
    }
}
