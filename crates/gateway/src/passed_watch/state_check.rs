//! Finds out whether a watch that is about to end has sent its whole initial state.
//!
//! Only a later event marks the end of a state, and silence proves nothing: a kube-apiserver that
//! pauses until the watch's timeout ends it cleanly wherever it stands. So the same objects are listed.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use axum::body::Body;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::header::{ACCEPT, AUTHORIZATION, USER_AGENT, VIA};
use http::request::Parts;
use http::{HeaderMap, Request, Uri};
use percent_encoding::percent_decode_str;
use tokio::time::timeout;

use crate::apiservers::{ApiServers, AsCaller, OUR_MARK};
use crate::caller::Credential;
use crate::kinds::Wire;
use crate::showing::Version;

/// A larger state is not worth a list. Its watch is broken off.
pub const MAX_CHECKED_OBJECTS: usize = 10_000;
/// Room in the list for objects that were created a moment ago.
const MAX_NEWCOMERS: usize = 100;
const PATIENCE: Duration = Duration::from_secs(3);
pub const METADATA: &str =
    "application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1,application/json";

/// One version of one object. Its revision alone would not do, since one transaction can write many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct VersionId {
    pub revision: i64,
    name_hash: u64,
}

impl VersionId {
    pub fn new(namespace: &[u8], name: &[u8], revision: i64) -> Self {
        let name_hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((namespace, name));
        Self {
            revision,
            name_hash,
        }
    }

    pub fn of(version: &Version) -> Self {
        Self::new(
            version.namespace.as_bytes(),
            &version.name,
            version.revision,
        )
    }
}

/// Takes the objects that were sent, and says whether the state had no others.
pub type StateCheck = Box<dyn Fn(Vec<VersionId>) -> BoxFuture<'static, bool> + Send + Sync>;

/// The check for the watch that `request` has just opened. It lists as the watch's caller.
pub fn state_check(servers: &Arc<ApiServers>, caller: &Credential, request: &Parts) -> StateCheck {
    let (servers, caller, (path, selectors)) =
        (servers.clone(), caller.clone(), list_of(&request.uri));
    let headers = request.headers.iter().filter(|(name, _)| {
        [AUTHORIZATION, USER_AGENT].contains(name) || name.as_str().starts_with("impersonate-")
    });
    let headers = HeaderMap::from_iter(headers.map(|(name, value)| (name.clone(), value.clone())));
    let opened = SystemTime::now();
    Box::new(move |sent| {
        let (servers, caller, headers) = (servers.clone(), caller.clone(), headers.clone());
        let list = format!("{path}?{selectors}&limit={}", sent.len() + MAX_NEWCOMERS);
        let listing = async move {
            let request = Request::get(list);
            let request = request.header(ACCEPT, METADATA).header(VIA, OUR_MARK);
            let (mut head, ()) = request.body(())?.into_parts();
            head.headers.extend(headers);
            let request = AsCaller {
                caller: &caller,
                judged_by: &servers.named_authorities.current(),
                head,
                is_known: false,
                needs_http1: false,
                is_repeatable: true,
                feeds_informer: false,
            };
            let list = request.send(&servers, Body::empty()).await?;
            ensure!(list.response.status().is_success(), "the list fails");
            let page = Wire::new(list.response).page().await?;
            Ok(page.token.is_empty() && covers(sent, opened, &page.items().await?))
        };
        let outcome = timeout(PATIENCE, listing);
        outcome.map(|it| matches!(it, Ok(Ok(true)))).boxed()
    })
}

/// Whether each listed object has been sent, or was no part of the state. The revisions make sure
/// that a resume brings the latter, even if the clocks disagree.
fn covers(sent: Vec<VersionId>, opened: SystemTime, listed: &[Version]) -> bool {
    let newest = sent.iter().map(|it| it.revision).max();
    let sent = HashSet::<VersionId>::from_iter(sent);
    let created = |it: &Version| {
        let object: serde_json::Value = serde_json::from_slice(&it.object).ok()?;
        humantime::parse_rfc3339(object["metadata"]["creationTimestamp"].as_str()?).ok()
    };
    let is_newcomer = |it: &Version| Some(it.revision) > newest && created(it) > Some(opened);
    (listed.iter()).all(|it| sent.contains(&VersionId::of(it)) || is_newcomer(it))
}

/// The path and the selectors of the list whose objects a watch is about.
pub fn list_of(watch: &Uri) -> (String, String) {
    let mut segments = Vec::from_iter(watch.path().trim_matches('/').split('/'));
    let options = form_urlencoded::parse(watch.query().unwrap_or_default().as_bytes());
    let mut selectors = Vec::from_iter(options.filter(|(name, _)| name.ends_with("Selector")));
    // The old form has this word after the version, and may end in an object's name.
    let after_version = if segments[0] == "api" { 2 } else { 3 };
    if segments.get(after_version) == Some(&"watch") {
        segments.remove(after_version);
        if let [_, name] | [_, _, _, name] = segments[after_version..] {
            let name = percent_decode_str(name).decode_utf8_lossy();
            let by_name = format!("metadata.name={name}");
            selectors.insert(0, ("fieldSelector".into(), by_name.into()));
            segments.pop();
        }
    }
    let mut query = form_urlencoded::Serializer::new(String::new());
    let path = format!("/{}", segments.join("/"));
    (path, query.extend_pairs(selectors).finish())
}

#[test]
fn the_list_has_the_watchs_selectors_and_none_of_its_other_options() {
    for (watch, list) in [
        (
            "/api/v1/pods?watch=1&labelSelector=a&resourceVersion=0",
            "/api/v1/pods?labelSelector=a",
        ),
        (
            "/apis/a/v1/watch/namespaces/n/things",
            "/apis/a/v1/namespaces/n/things?",
        ),
        (
            "/api/v1/watch/namespaces/n",
            "/api/v1/namespaces?fieldSelector=metadata.name%3Dn",
        ),
    ] {
        let (path, selectors) = list_of(&watch.parse().unwrap());
        assert_eq!(format!("{path}?{selectors}"), list);
    }
}

#[test]
fn only_an_object_that_came_after_the_watch_and_its_events_may_be_missing() {
    let opened = humantime::parse_rfc3339("2030-01-01T00:00:00Z").unwrap();
    for (name, revision, year, is_covered) in [
        ("sent", 7, 2029, true),
        ("other", 7, 2029, false),
        ("sent", 8, 2029, false),
        ("other", 8, 2029, false),
        ("other", 6, 2031, false),
        ("other", 8, 2031, true),
    ] {
        let object = format!(r#"{{"metadata":{{"creationTimestamp":"{year}-01-01T00:00:00Z"}}}}"#);
        let listed = Version {
            namespace: String::new(),
            name: name.into(),
            revision,
            object: object.into(),
        };
        assert_eq!(
            covers(vec![VersionId::new(b"", b"sent", 7)], opened, &[listed]),
            is_covered,
            "{name} {revision} {year}"
        );
    }
}
