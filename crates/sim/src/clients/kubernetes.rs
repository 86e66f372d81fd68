//! Readers and watchers that speak the Kubernetes API to the caches.

use rand::RngExt;
use serde_json::Value;

use super::http::Lines;
use super::{APPS, Actor, CONFIG_MAPS, NODES, PODS, Setback, patiently};
use crate::check::{
    Change, ChangeKind, Count, Demand, Item, Message, Page, Protocol, Query, Revision, Source,
};
use crate::network::Host;
use crate::scenario::{Emphasis, pick};

/// A selection, as the checker and as the cache are told it.
struct Selection {
    query: Query,
    /// A path and a query string, to which more parameters can be appended.
    target: String,
}

/// Where a watcher resumes. As in a stock informer, it is the last revision that it was shown.
#[derive(Clone, Copy)]
struct Position {
    revision: Revision,
    /// For the checker alone: the client itself makes no use of it.
    source: Source,
}

impl Actor {
    pub(super) async fn read_http(mut self, cache: Host) {
        self.log.server = cache;
        loop {
            self.rest(10..320).await;
            let start = self.log.start();
            let recent = self.recent_revision();
            let (version, demand) = match self.random.random_range(0..10) {
                _ if !self.scenario.has_unproven_reads() => (String::new(), Demand::Fresh(start)),
                0 => ("&resourceVersion=0".to_owned(), Self::ANY),
                1 => (
                    format!("&resourceVersion={recent}&resourceVersionMatch=NotOlderThan"),
                    Demand::AtLeast(recent),
                ),
                2 => (
                    format!("&resourceVersion={recent}&resourceVersionMatch=Exact"),
                    Demand::Exactly(recent),
                ),
                _ => (String::new(), Demand::Fresh(start)),
            };
            let mut query = Query::prefix(Protocol::Http, PODS);
            let outcome = if version.is_empty() && self.random.random_bool(0.4) {
                patiently(self.get(demand)).await
            } else {
                let selection = self.selection();
                query = selection.query.clone();
                self.list(&selection, &version, demand).await.map(drop)
            };
            if let Err(Setback::Unreadable(key)) = &outcome {
                let since = demand.lowest();
                self.log
                    .failed(&query, since, key, self.scenario.compacts());
            }
            // A later page may have gone to another cache, which is then the one to judge.
            if let Err(setback) = &outcome {
                self.suffer(setback).await;
            }
            self.log.server = cache;
            if outcome.is_ok() && version.is_empty() {
                self.log.succeed(start);
            }
        }
    }

    /// Lists, and lists again at that revision. A cache that still doubts revisions refuses the second.
    pub(super) async fn read_twice(mut self, cache: Host) {
        loop {
            self.rest(100..800).await;
            let (start, selection) = (self.log.start(), self.selection());
            let reading = async {
                self.log.server = cache;
                let revision = self.list(&selection, "", Demand::Fresh(start)).await?;
                self.log.server = cache;
                let exact = format!("&resourceVersion={revision}&resourceVersionMatch=Exact");
                self.list(&selection, &exact, Demand::Exactly(revision))
                    .await
            };
            match reading.await {
                Ok(_) => self.log.succeed(start),
                Err(setback) => self.suffer(&setback).await,
            }
        }
    }

    fn selection(&mut self) -> Selection {
        let prefix = pick(&mut self.random, &[PODS, PODS, PODS, PODS, CONFIG_MAPS]);
        let resource = prefix
            .trim_start_matches("/registry/")
            .trim_end_matches('/');
        let (mut query, mut target) = (
            Query::prefix(Protocol::Http, prefix),
            format!("/api/v1/{resource}?"),
        );
        if self.scenario.emphasis == Emphasis::Edges && self.random.random_bool(0.4) {
            return self.name_or_shard(prefix, query, target);
        }
        if self.scenario.emphasis == Emphasis::Crowds && self.random.random_bool(0.9) {
            return Selection { query, target };
        }
        if self.random.random_bool(0.3) {
            let namespace = self.namespace();
            query = Query::prefix(Protocol::Http, &format!("{prefix}{namespace}/"));
            target = format!("/api/v1/namespaces/{namespace}/{resource}?");
        }
        if prefix == PODS && self.random.random_bool(0.4) {
            let node = *query.node.insert(self.random.random_range(0..NODES));
            target += &format!("&fieldSelector=spec.nodeName%3Dn{node}");
        }
        if self.random.random_bool(0.3) {
            let (app, is_wanted) = *query
                .app
                .insert((self.random.random_range(0..APPS), self.random.random()));
            target += &format!(
                "&labelSelector=app{}%3Da{app}",
                if is_wanted { "" } else { "!" }
            );
        }
        Selection { query, target }
    }

    /// Narrows a selection of a whole collection to one object, or to the shard of one uid.
    fn name_or_shard(&mut self, prefix: &str, mut query: Query, mut target: String) -> Selection {
        if self.random.random() {
            let key = self.key(prefix);
            let (namespace, name) = key[prefix.len()..].split_once('/').expect("it has both");
            target +=
                &format!("&fieldSelector=metadata.namespace%3D{namespace},metadata.name%3D{name}");
            query = Query::key(Protocol::Http, &key);
        } else {
            let (app, _) = *query.app.insert((self.random.random_range(0..APPS), true));
            let fnv = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
            let start = format!("a{app}").bytes().fold(0xcbf2_9ce4_8422_2325, fnv);
            let end = start + 1;
            target += &format!(
                "&shardSelector=shardRange(object.metadata.uid,%27{start:#018x}%27,%27{end:#018x}%27)"
            );
        }
        Selection { query, target }
    }

    async fn get(&mut self, demand: Demand) -> Result<(), Setback> {
        let key = self.key(PODS);
        let path = key[PODS.len()..].replace('/', "/pods/");
        let mut response = self
            .request(&format!("/api/v1/namespaces/{path}"), false)
            .await?;
        let document = self
            .next_line(response.body_mut())
            .await?
            .unwrap_or_default();
        let items = match response.status().as_u16() {
            200 => vec![item(document)],
            404 => Vec::new(),
            _ => return Err(self.refusal(&document)),
        };
        let header = response
            .headers()
            .get("tidemark-revision")
            .and_then(|value| value.to_str().ok());
        let revision = header.and_then(|text| text.parse().ok()).unwrap_or(0);
        self.log.state(
            &Query::key(Protocol::Http, &key),
            demand,
            Page {
                revision,
                items,
                ..Page::default()
            },
        );
        self.log.count(Count::Gets);
        Ok(())
    }

    /// Lists at once or in pages, of which the later ones may come from any cache.
    async fn list(
        &mut self,
        selection: &Selection,
        version: &str,
        mut demand: Demand,
    ) -> Result<Revision, Setback> {
        let mut target = selection.target.clone();
        if self.random.random_bool(0.3) {
            target += &format!("&limit={}", self.scenario.pods / 4);
        }
        let (mut query, mut from) = (selection.query.clone(), version.to_owned());
        loop {
            self.named = match demand {
                Demand::Exactly(revision) => revision,
                _ => Revision::MAX,
            };
            let (page, token) = match (
                patiently(self.page(&format!("{target}{from}"))).await,
                demand,
            ) {
                // Whether that is needless depends on the definitions since that revision.
                (Err(Setback::TooOld), Demand::Exactly(revision)) if !self.may_be_forgotten() => {
                    self.log.refused_list(&query, revision);
                    return Err(Setback::Retry);
                }
                (outcome, _) => outcome?,
            };
            let (revision, rest) = (
                page.revision,
                page.items.last().map(|last| query.after(last)),
            );
            if from == version {
                self.log.state(&query, demand, page);
                self.log.count(Count::Lists);
            } else {
                self.log.later_page(&query, demand, page);
                self.log.count(Count::LaterPages);
            }
            let Some(token) = token else {
                return Ok(revision);
            };
            (query, from, demand) = (
                rest.unwrap_or(query),
                format!("&continue={token}"),
                Demand::Exactly(revision),
            );
            // The first page's revision may then have left the window.
            if self.random.random_bool(0.2) {
                self.dawdle().await;
            }
            self.choose_server(self.scenario.caches.clone());
        }
    }

    async fn page(&mut self, target: &str) -> Result<(Page, Option<String>), Setback> {
        let mut lines = self.open(target, false).await?;
        let mut list = self.next_line(&mut lines).await?.unwrap_or_default();
        let items: Vec<_> = list["items"]
            .as_array_mut()
            .into_iter()
            .flat_map(std::mem::take)
            .map(item)
            .collect();
        let token = list["metadata"]["continue"]
            .as_str()
            .filter(|token| !token.is_empty())
            .map(str::to_owned);
        let total = list["metadata"]["remainingItemCount"]
            .as_u64()
            .map(|rest| rest as usize + items.len());
        Ok((
            Page {
                revision: revision_of(&list),
                items,
                has_more: token.is_some(),
                total,
            },
            token,
        ))
    }

    async fn open(&mut self, target: &str, is_slow: bool) -> Result<Lines, Setback> {
        let (head, mut lines) = patiently(self.request(target, is_slow)).await?.into_parts();
        if head.status.is_success() {
            return Ok(lines);
        }
        let status = self.next_line(&mut lines).await?.unwrap_or_default();
        Err(self.refusal(&status))
    }

    fn refusal(&self, status: &Value) -> Setback {
        match status["code"].as_u64() {
            Some(410) if named_key(status).is_none() => Setback::TooOld,
            Some(429) if status["details"]["retryAfterSeconds"].as_u64() > Some(0) => {
                self.log.count(Count::Refusals);
                Setback::Retry
            }
            Some(504) if status["details"]["causes"][0]["reason"] == "ResourceVersionTooLarge" => {
                Setback::TooNew
            }
            Some(500) if let Some(key) = named_key(status) => Setback::Unreadable(key.to_owned()),
            _ => Setback::Unexpected(status.to_string()),
        }
    }

    pub(super) async fn watch_http(mut self) {
        let selection = self.selection();
        let mut position = None;
        if self.scenario.emphasis == Emphasis::SickCache {
            // Until the balancer has found the caches ready.
            self.rest(4000..5000).await;
        }
        loop {
            self.choose_server(self.scenario.caches.clone());
            let session = self.network.balancer.dial(&mut self.random);
            self.log.server = session.as_ref().map_or(self.log.server, |it| it.0);
            let floor = self.log.start().floor;
            if let Err(setback) = self.follow_http(&selection, &mut position).await {
                if let Setback::Unreadable(key) | Setback::Healed(key) = &setback {
                    let since = position.take().map_or(floor, |it| it.revision);
                    self.log
                        .failed(&selection.query, since, key, self.scenario.compacts());
                    if matches!(setback, Setback::Healed(_)) {
                        self.log.healed(&selection.query, since, key);
                    }
                }
                position.take_if(|_| matches!(setback, Setback::TooNew));
                self.named = position.as_ref().map_or(self.named, |it| it.revision);
                match position.take_if(|_| matches!(setback, Setback::TooOld)) {
                    // Whether this relist is needless depends on what that revision holds.
                    Some(Position { revision, source }) if !self.may_be_forgotten() => {
                        self.log.refused(&selection.query, revision, source);
                        self.suffer(&Setback::Retry).await;
                    }
                    _ => self.suffer(&setback).await,
                }
            }
            // Now and then the agent itself restarts.
            position.take_if(|_| self.random.random_bool(0.15));
        }
    }

    /// Gets a state if need be, then watches one cache until it stops.
    async fn follow_http(
        &mut self,
        selection: &Selection,
        position: &mut Option<Position>,
    ) -> Result<(), Setback> {
        let Selection { query, target } = selection;
        // Behind the balancer, only the cache ends a watch.
        let stays = self.scenario.emphasis == Emphasis::SickCache;
        if position.is_none() && !stays && self.random.random_bool(0.3) {
            let start = self.log.start();
            let revision = self.list(selection, "", Demand::Fresh(start)).await?;
            let source = Source::State;
            *position = Some(Position { revision, source });
            self.choose_server(self.scenario.caches.clone());
        }
        let (is_slow, seconds) = (
            !stays && self.random.random_bool(0.2),
            pick(
                &mut self.random,
                if stays { &[300] } else { &[1, 2, 5, 300] },
            ),
        );
        let target = format!("{target}&watch=true&timeoutSeconds={seconds}");
        let mut has_begun = position.is_none();
        let (mut lines, from) = match *position {
            Some(from) => {
                let after = from.revision;
                let bookmarks = self.random.random_bool(0.9);
                let target =
                    format!("{target}&resourceVersion={after}&allowWatchBookmarks={bookmarks}");
                let lines = self.open(&target, is_slow).await?;
                self.log.count(Count::Resumes);
                (lines, from)
            }
            None => {
                let (lines, revision) = self.stream_state(query, &target, is_slow).await?;
                let source = Source::State;
                (lines, Position { revision, source })
            }
        };
        self.log.begin_watch(query, from.revision, from.source);
        let position = position.insert(from);
        self.note_position(query, from);
        // Not even when compaction makes the cache fill again, since another may have kept up.
        let may_be_overtaken = (self.scenario.forgetting).is_some_and(|limits| limits.trims_window())
            // A cache that has lost touch with etcd, and can no longer compare, cannot rule out a restore.
            || self.scenario.emphasis.is_on_etcd() && self.scenario.compacts();
        let mut has_had_news = false;
        loop {
            let message = match self.next_message(&mut lines).await {
                Ok(Some(message)) => message,
                Ok(None) => break,
                Err(Setback::TooOld)
                    if has_begun && !may_be_overtaken && !self.log.has_forked() =>
                {
                    self.log.complain(
                        "needless relist: a watch under way was not sent elsewhere".to_owned(),
                    );
                    return Err(Setback::TooOld);
                }
                Err(setback) => return Err(setback),
            };
            has_begun = true;
            *position = match (&message, position.source) {
                (Message::Change(change), source) => {
                    self.log.count(Count::Events);
                    let revision = change.item.revision;
                    let earlier = match source {
                        Source::Events(count) if revision == position.revision => count,
                        _ => 0,
                    };
                    let source = Source::Events(earlier + 1);
                    Position { revision, source }
                }
                // A cache that sends a client on repeats the client's revision, and vouches for nothing.
                (&Message::Mark(revision), _) if has_had_news || revision != from.revision => {
                    self.log.count(Count::Bookmarks);
                    let source = Source::Bookmark;
                    Position { revision, source }
                }
                _ => *position,
            };
            has_had_news |= matches!(message, Message::Change(_));
            self.log.receive(message);
            self.note_position(query, *position);
        }
        self.log.receive(Message::Boundary);
        Ok(())
    }

    fn note_position(&self, query: &Query, Position { revision, source }: Position) {
        match source {
            Source::Events(count) => self.log.complete_through(query, revision - 1, count),
            Source::State | Source::Bookmark => self.log.complete_through(query, revision, 0),
        }
    }

    /// Reads a streamed initial state up to its bookmark, which must be fresh whatever was asked for.
    async fn stream_state(
        &mut self,
        query: &Query,
        target: &str,
        is_slow: bool,
    ) -> Result<(Lines, Revision), Setback> {
        let versions = [
            String::new(),
            "0".to_owned(),
            self.recent_revision().to_string(),
        ];
        let target = format!(
            "{target}&sendInitialEvents=true&allowWatchBookmarks=true\
             &resourceVersionMatch=NotOlderThan&resourceVersion={}",
            pick(&mut self.random, &versions)
        );
        let demand = Demand::Fresh(self.log.start());
        let mut lines = self.open(&target, is_slow).await?;
        let mut page = Page::default();
        while let Some(mut event) = self.next_event(&mut lines).await? {
            let object = event["object"].take();
            if event["type"] == "ADDED" {
                self.log.receive_initial_object();
                page.items.push(item(object));
            } else if object["metadata"]["annotations"]["k8s.io/initial-events-end"] == "true" {
                let revision = revision_of(&object);
                self.log.state(query, demand, Page { revision, ..page });
                self.log.count(Count::StreamedLists);
                return Ok((lines, revision));
            } else {
                return Err(Setback::Unexpected(format!(
                    "{} inside an initial state",
                    event["type"]
                )));
            }
        }
        Err(Setback::Unexpected(
            "an initial state ended cleanly without its bookmark".to_owned(),
        ))
    }

    async fn next_event(&mut self, lines: &mut Lines) -> Result<Option<Value>, Setback> {
        match self.next_line(lines).await? {
            Some(event) if event["type"] == "ERROR" => {
                let status = &event["object"];
                Err(match named_key(status) {
                    Some(key) if status["code"] == 410 => Setback::Healed(key.to_owned()),
                    _ => self.refusal(status),
                })
            }
            event => Ok(event),
        }
    }

    async fn next_message(&mut self, lines: &mut Lines) -> Result<Option<Message>, Setback> {
        let Some(mut event) = self.next_event(lines).await? else {
            return Ok(None);
        };
        let kind = match event["type"].as_str() {
            Some("BOOKMARK") => return Ok(Some(Message::Mark(revision_of(&event["object"])))),
            Some("ADDED") => ChangeKind::Added,
            Some("MODIFIED") => ChangeKind::Modified,
            Some("DELETED") => ChangeKind::Deleted,
            _ => return Err(Setback::Unexpected(event.to_string())),
        };
        Ok(Some(Message::Change(Change {
            kind,
            item: item(event["object"].take()),
            previous: None,
        })))
    }
}

/// The key that an error blames.
fn named_key(status: &Value) -> Option<&str> {
    let mut words = status["message"].as_str()?.split(' ');
    words.find(|word| word.starts_with(PODS))
}

/// Zero if it has none, which no check accepts.
fn revision_of(object: &Value) -> Revision {
    object["metadata"]["resourceVersion"]
        .as_str()
        .and_then(|text| text.parse().ok())
        .unwrap_or(0)
}

/// Takes the revision out of an object, which must leave what was stored.
fn item(mut object: Value) -> Item {
    let revision = revision_of(&object);
    let prefix = if object["kind"] == "Pod" {
        PODS
    } else {
        CONFIG_MAPS
    };
    let name = |field| object["metadata"][field].as_str().unwrap_or_default();
    let key = format!("{prefix}{}/{}", name("namespace"), name("name"));
    if let Some(metadata) = object["metadata"].as_object_mut() {
        metadata.remove("resourceVersion");
    }
    object.sort_all_objects();
    Item::new(key, revision, object.to_string().as_bytes(), None)
}
