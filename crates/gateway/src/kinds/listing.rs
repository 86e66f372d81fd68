//! Lists a whole kind at one process.
//!
//! One core of kube-apiserver writes about 200 MB of a list in a second. But a page in protobuf
//! starts with the token of the next, so several pages can be on their way at once.

use anyhow::Context;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio_util::task::AbortOnDropHandle;

use super::location::Failure;
use super::wire::Wire;
use crate::Kind;
use crate::apiservers::{Pinned, Query};
use crate::showing::List;

/// Each page also costs kube-apiserver a pass over the keys that follow it.
const PAGE_OBJECTS: usize = 10_000;
const PAGES_AT_ONCE: usize = 8;

/// The objects exactly `at` a revision, or else the latest.
pub async fn list(kind: &Kind, source: &Pinned, at: Option<i64>) -> Result<List, Failure> {
    // In JSON a custom kind's token comes last, so pages would gain nothing.
    let limit = kind.has_protobuf.then(|| format!("limit={PAGE_OBJECTS}"));
    let path_with =
        |option: Option<String>| match Vec::from_iter(limit.clone().into_iter().chain(option))
            .join("&")
        {
            query if query.is_empty() => kind.list_path(None),
            query => format!("{}?{query}", kind.list_path(None)),
        };
    let first = path_with(at.map(|it| format!("resourceVersionMatch=Exact&resourceVersion={it}")));
    let (mut path, mut pages) = (Some(first.clone()), FuturesOrdered::new());
    let mut list = List {
        revision: 0,
        items: Vec::new(),
    };
    loop {
        if let Some(asked) = path.take_if(|_| pages.len() < PAGES_AT_ONCE) {
            let query = Query::get(&asked, kind.accept());
            let (response, connection) = match asked == first {
                true => source.open_stream(query).await?,
                false => source.open_long_stream(query).await?,
            };
            Failure::unless_ok(response.status(), "list", source.server())?;
            let page = Wire::new(response).page().await.map_err(Failure::Refused)?;
            let token: String = form_urlencoded::byte_serialize(page.token.as_bytes()).collect();
            path = (!token.is_empty()).then(|| path_with(Some(format!("continue={token}"))));
            list.revision = page.revision;
            pages.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                let _stream = connection;
                page.items().await
            })));
        } else if let Some(items) = pages.next().await {
            let items = items.context("a page was dropped").flatten();
            list.items.extend(items.map_err(Failure::Refused)?);
        } else {
            return Ok(list);
        }
    }
}
