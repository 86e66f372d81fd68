//! Finds out which resources each cache serves from memory, in each encoding.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, ensure};
use http::StatusCode;
use tokio::time::sleep;

use super::subject::{Subject, ask};
use super::tally::Tally;
use crate::Kind;
use crate::checks::client::{Client, is_from_memory, status_of};
use crate::kinds::discovery::{AGGREGATED, kinds_with_verb};

/// A cache begins to follow a resource at its first read, and may pass that one on.
const PASSES: usize = 3;
const PASS_PAUSE: Duration = Duration::from_secs(1);

/// The resources that can be watched. If any are `wanted`, only those.
pub async fn kinds(apiserver: &Client, wanted: &[String]) -> anyhow::Result<Vec<Kind>> {
    let mut kinds = Vec::new();
    for path in ["/api", "/apis"] {
        let document = apiserver.get_json(path, AGGREGATED).await?;
        kinds.extend(kinds_with_verb(&document, "watch"));
    }
    let is_named = |kind: &Kind, name: &String| [&kind.plural, &kind.resource()].contains(&name);
    for name in wanted {
        kinds.iter().find(|kind| is_named(kind, name)).with_context(|| {
            format!("--resources names {name:?}, which is not the plural of a resource that can be watched")
        })?;
    }
    kinds.retain(|kind| wanted.is_empty() || wanted.iter().any(|name| is_named(kind, name)));
    Ok(kinds)
}

/// What can be compared. It prints what the caches pass on to kube-apiserver.
pub async fn subjects<'a>(
    kinds: &[Kind],
    apiserver: &'a Client,
    caches: &'a [Client],
    tally: &Tally,
) -> anyhow::Result<Vec<Subject<'a>>> {
    for cache in caches {
        cache.get_text("/version").await?;
    }
    let subject = |kind: &Kind, has_protobuf| Subject {
        kind: Kind {
            has_protobuf,
            ..kind.clone()
        },
        apiserver,
        caches: Vec::new(),
    };
    let both = |kind| [subject(kind, true), subject(kind, false)];
    let mut subjects = Vec::from_iter(kinds.iter().flat_map(both));
    let with_each = |nth| caches.iter().map(move |cache| (nth, cache));
    let mut passed_on = Vec::from_iter((0..subjects.len()).flat_map(with_each));
    for pass in 0..PASSES {
        if pass > 0 && !passed_on.is_empty() {
            sleep(PASS_PAUSE).await;
        }
        for (nth, cache) in std::mem::take(&mut passed_on) {
            let subject = &mut subjects[nth];
            match ask(cache, &subject.kind, "limit=1").await {
                Ok(response) if is_from_memory(&response) => subject.caches.push(cache),
                Ok(_) => passed_on.push((nth, cache)),
                // A custom resource has no protobuf.
                Err(why) if status_of(&why) == Some(StatusCode::NOT_ACCEPTABLE) => {}
                Err(why) => tally.note_failure(&subject.to_string(), why.into()),
            }
        }
    }
    let names = passed_on.iter().map(|&(nth, cache)| match &subjects[nth] {
        subject if subject.caches.is_empty() => subject.to_string(),
        subject => format!("{subject}, at {}", cache.url),
    });
    for name in BTreeSet::from_iter(names) {
        println!("forwarded   {name}");
    }
    for cache in caches {
        let serves = |subject: &Subject| subject.caches.iter().any(|it| it.url == cache.url);
        let why = "serves none of these resources from memory. If it is a cache, `tidemark status` says why";
        ensure!(subjects.iter().any(serves), "{} {why}", cache.url);
    }
    subjects.retain(|subject| !subject.caches.is_empty());
    Ok(subjects)
}
