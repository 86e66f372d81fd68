//! Reads through the Kubernetes API.

use http::StatusCode;

use super::blocks::BlockReader;
use super::http::{Body, Client};
use super::parse::{self, ListParser, Page, WatchParser, malformed};
use super::{Item, Outcome};
use crate::clock;
use crate::objects::{Collection, Contents, Filter, Revision, Selector, namespace_name, node_name};
use crate::observation::{Demand, Interruption, Observation};
use crate::workload::{Encoding, Kind};

const HAS_CLUSTER_IP: &str = "fieldSelector=spec.clusterIP%21%3DNone&";

fn collection_path(collection: &Collection, filter: Filter) -> String {
    let root = if collection.group.is_empty() {
        "api"
    } else {
        "apis"
    };
    let namespace = match filter {
        _ if collection.kind == Kind::Node => None,
        Filter::Namespace(namespace) => Some(namespace),
        Filter::Name(key) => Some(collection.namespace_of(key)),
        _ => collection.has_one_namespace().then_some(0),
    };
    let scope = namespace
        .map(|number| format!("namespaces/{}/", namespace_name(number)))
        .unwrap_or_default();
    format!(
        "/{root}/{}/{scope}{}",
        collection.api_version(),
        collection.plural
    )
}

/// A path and the start of its query, to which `NAME=VALUE&` can be appended.
pub fn selection_path(collection: &Collection, filter: Filter) -> String {
    let query = match filter {
        Filter::All | Filter::Namespace(_) => String::new(),
        Filter::Node(node) => format!("fieldSelector=spec.nodeName%3D{}&", node_name(node)),
        Filter::Name(key) => format!(
            "fieldSelector=metadata.name%3D{}&",
            collection.object_name(key)
        ),
        Filter::ShardEquals(shard) => format!("labelSelector=shard%3D{shard}&"),
        Filter::ShardBelow(shard) => format!("labelSelector=shard%3C{shard}&"),
        Filter::ShardDiffers(shard) => format!("labelSelector=shard%21%3D{shard}&"),
        Filter::NotHeadless if collection.kind == Kind::Service => HAS_CLUSTER_IP.into(),
        Filter::NotHeadless => "labelSelector=%21service.kubernetes.io%2Fheadless&".into(),
        Filter::Proxied => {
            format!("{HAS_CLUSTER_IP}labelSelector=%21service.kubernetes.io%2Fservice-proxy-name&")
        }
        Filter::UidHash { first, last } => {
            let (start, end) = (u128::from(first) << 32, (u128::from(last) + 1) << 32);
            format!(
                "shardSelector=shardRange(object.metadata.uid,%27{start:#018x}%27,%27{end:#018x}%27)&"
            )
        }
    };
    format!("{}?{query}", collection_path(collection, filter))
}

async fn found(client: &mut Client, path: &str, encoding: Encoding) -> Outcome<Body> {
    match client
        .get(path.trim_end_matches(['&', '?']), encoding)
        .await?
    {
        (head, body) if head.status == StatusCode::OK => Ok(body),
        (head, _) => Err(Interruption::Failed(format!("{} for {path}", head.status))),
    }
}

pub async fn list(
    client: &mut Client,
    collection: &Collection,
    Selector {
        filter, encoding, ..
    }: Selector,
    demand: Demand,
    page: u32,
) -> Outcome<(Revision, Contents)> {
    let limit = if page > 0 {
        format!("limit={page}&")
    } else {
        String::new()
    };
    let path = selection_path(collection, filter) + &limit;
    let mut position = match demand {
        Demand::AtLeast(_) => String::new(),
        Demand::Exactly(revision) => {
            format!("resourceVersion={revision}&resourceVersionMatch=Exact")
        }
    };
    let mut parser = ListParser::new(collection, encoding);
    let mut first_revision = None;
    loop {
        let mut asked = first_revision.is_none().then(clock::local);
        let mut body = found(client, &format!("{path}{position}"), encoding).await?;
        let mut consume = |chunk: &[u8]| {
            if let Some(asked) = asked.take() {
                let waited = clock::local() - asked;
                client.log().record(Observation::FirstByte(waited));
            }
            parser.feed(chunk)
        };
        while body.read(&mut consume).await? {}
        let Page { revision, token } = parser.end_page()?;
        if *first_revision.get_or_insert(revision) != revision {
            return Err(malformed("pages differ in revision", path.as_bytes()));
        }
        if token.is_empty() {
            return Ok((revision, parser.contents()));
        }
        position = format!(
            "continue={}",
            form_urlencoded::byte_serialize(token.as_bytes()).collect::<String>()
        );
    }
}

pub async fn download(
    client: &mut Client,
    collection: &Collection,
    selector: Selector,
) -> Outcome<()> {
    let path = selection_path(collection, selector.filter);
    let mut body = found(client, &path, selector.encoding).await?;
    body.keep_gzipped();
    while body.read(|_| Ok(())).await? {}
    Ok(())
}

pub async fn get(
    client: &mut Client,
    collection: &Collection,
    Selector {
        filter, encoding, ..
    }: Selector,
) -> Outcome<(Option<Revision>, Contents)> {
    let name = collection.object_name(collection.keys_for(filter).start);
    let (head, mut body) = client
        .get(
            &format!("{}/{name}", collection_path(collection, filter)),
            encoding,
        )
        .await?;
    let text = body.whole().await?;
    let mut contents = Contents::default();
    if head.status == StatusCode::OK {
        contents.add(parse::object(collection, encoding, &text)?);
    }
    Ok((head.revision, contents))
}

pub struct Watch {
    body: Body,
    parser: WatchParser,
    /// Inflates the body, where the body does not do so itself.
    blocks: Option<Box<BlockReader>>,
}

impl Watch {
    /// Without `after`, the watch begins with a consistent initial state.
    pub async fn open(
        client: &mut Client,
        collection: &Collection,
        Selector {
            filter, encoding, ..
        }: Selector,
        after: Option<Revision>,
    ) -> Outcome<Self> {
        // Most tries of an outage end here, before any work has gone into a request.
        client.connect().await?;
        let start = match after {
            Some(revision) => format!("resourceVersion={revision}"),
            None => "sendInitialEvents=true&resourceVersionMatch=NotOlderThan".into(),
        };
        let path = format!(
            "{}watch=true&allowWatchBookmarks=true&{start}",
            selection_path(collection, filter)
        );
        let mut body = found(client, &path, encoding).await?;
        let seed = u64::from(collection.keys.start) << 1 | encoding as u64;
        let blocks = client.inflates_once() && body.keep_gzipped();
        Ok(Self {
            body,
            blocks: blocks.then(|| Box::new(BlockReader::new(seed))),
            parser: WatchParser::new(collection, encoding),
        })
    }

    pub async fn read(&mut self, items: &mut Vec<Item>) -> Outcome<()> {
        let consume = |chunk: &[u8]| match &mut self.blocks {
            Some(blocks) => blocks.feed(chunk, &mut self.parser, items),
            None => self.parser.feed(chunk, items),
        };
        let goes_on = self.body.read(consume).await?;
        if let (false, Some(blocks)) = (goes_on, &mut self.blocks) {
            blocks.finish(&mut self.parser, items)?;
        }
        match goes_on {
            true => Ok(()),
            false if self.parser.is_between_frames() => Err(Interruption::Closed),
            false => Err(Interruption::Broken),
        }
    }
}
