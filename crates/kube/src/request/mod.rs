//! Turns the head of an HTTP request into what it asks for, or into its refusal.

mod accept;
mod options;
mod write;

use std::borrow::Cow;
use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use tidemark_history::{HistoryId, KeyRange, Revision};

use self::options::Options;
use crate::catalog::Catalog;
use crate::collection::{Collection, FieldId};
use crate::discovery;
use crate::format::{Encoding, Format, Shape};
use crate::render::Renderer;
use crate::selector::Selector;
use crate::status::Status;

/// The longest path that names anything has this many.
const USUAL_SEGMENTS: usize = 8;

/// A valid request.
#[derive(Clone, Debug)]
pub enum Request {
    /// Discovery or `/version`, already answered: this is the body, and its `Content-Type`.
    Document(Vec<u8>, &'static str),
    /// A get, list or watch.
    Read(Read),
}

/// A request for objects.
#[derive(Clone, Debug)]
pub struct Read {
    /// What to do.
    pub verb: Verb,
    /// Which objects, the path's namespace and name included.
    pub selector: Selector,
    /// Where they lie: the selector's range, less what earlier pages covered. It always has an end.
    pub keys: KeyRange,
    /// The part of the object that a get asks for.
    pub subresource: Option<Subresource>,
    /// How to write them.
    pub format: Format,
    /// Whether the client also takes that shape in the other encoding.
    pub takes_both_encodings: bool,
    /// How to write a failure.
    pub error_encoding: Encoding,
    /// When the client wants the answer to end, if it said.
    pub timeout: Option<Duration>,
}

/// What a path may name after an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subresource {
    /// The whole object, of which only the status is written.
    Status,
    /// A workload's number of replicas.
    Scale,
}

impl Subresource {
    /// The one of this `name`, if `collection` has it.
    pub fn of(collection: &Collection, name: &str) -> Option<Self> {
        match name {
            "status" if collection.has_status => Some(Self::Status),
            "scale" if collection.has_scale() => Some(Self::Scale),
            _ => None,
        }
    }
}

/// The three ways to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    /// The object at `keys.start`.
    Get(Freshness),
    /// The matches in one snapshot.
    List {
        /// Which snapshot.
        freshness: Freshness,
        /// The most objects in this page; never 0.
        limit: Option<u64>,
        /// For a later page, the history that the first was cut from. In another it has expired.
        identity: Option<HistoryId>,
    },
    /// A stream of changes.
    Watch {
        /// Where it begins.
        start: WatchStart,
        /// Whether the client takes ordinary bookmarks.
        bookmarks: bool,
    },
}

/// Which snapshot a get or list may be answered from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// One that holds every write acknowledged before the request arrived.
    Consistent,
    /// Whichever is at hand.
    Any,
    /// One at or past this revision.
    NotOlderThan(Revision),
    /// The one at this revision.
    Exact(Revision),
}

/// Where a watch begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WatchStart {
    /// With a consistent snapshot as ADDED events, whatever older one the client would accept.
    State {
        /// The snapshot must also be at or past this revision; 0 if the client named none.
        not_older_than: Revision,
        /// Whether the `k8s.io/initial-events-end` bookmark follows the snapshot.
        end_bookmark: bool,
    },
    /// After the store's current revision.
    Now,
    /// After this revision.
    After(Revision),
}

impl Verb {
    /// Whether the answer must hold every write that was acknowledged before the request.
    pub fn is_consistent(self) -> bool {
        match self {
            Self::Get(freshness) | Self::List { freshness, .. } => {
                freshness == Freshness::Consistent
            }
            Self::Watch { start, .. } => !matches!(start, WatchStart::After(_)),
        }
    }
}

impl Request {
    /// Parses a request. `path` and `query` are still percent-encoded; `query` and `accept` are
    /// empty if absent.
    pub fn parse(
        catalog: &Catalog,
        method: &str,
        path: &str,
        query: &str,
        accept: &str,
    ) -> Result<Self, Status> {
        if method != "GET" {
            return Err(Status::method_not_allowed(format!(
                "{method} is not supported"
            )));
        }
        let decoded = OnceCell::new();
        let segments = segments_of(path, &decoded)?;
        // kubectl turns to this for a kind that is not served. Given a message with no fields, it
        // says that there is no such kind, and otherwise only that it failed to download OpenAPI.
        if segments == ["openapi", "v2"] && accept.contains("protobuf") {
            return Ok(Self::Document(Vec::new(), "application/octet-stream"));
        }
        let is_aggregated =
            matches!(*segments, ["api" | "apis"]) && accept::prefers_aggregated_discovery(accept);
        if is_aggregated {
            Options::parse(query)?;
            let document = discovery::aggregated(catalog, segments == ["api"]);
            return Ok(Self::Document(
                format!("{document}\n").into_bytes(),
                discovery::AGGREGATED,
            ));
        }
        if let Some(document) = discovery::document(catalog, &segments) {
            Options::parse(query)?;
            accept::require_json(accept)?;
            return Ok(Self::Document(
                format!("{document}\n").into_bytes(),
                Encoding::Json.content_type(),
            ));
        }
        Target::find(catalog, &segments)?
            .read(catalog, &Options::parse(query)?, accept)
            .map(Self::Read)
    }
}

impl Read {
    /// The collection that is read.
    pub fn collection(&self) -> &Arc<Collection> {
        self.selector.collection()
    }

    /// The selector that a list repeats in its `shardInfo`. kube-apiserver leaves that out for custom
    /// kinds and for metadata, and so does a cache in front of it.
    pub fn shard_info(&self) -> Option<String> {
        let collection = self.collection();
        let is_left_out = collection.is_behind_gateway
            && (collection.is_custom || self.format.shape == Shape::Metadata);
        self.selector.shard_selector().filter(|_| !is_left_out)
    }

    /// The bounds of `keys`.
    pub fn key_bounds(&self) -> Range<&[u8]> {
        let end = self.keys.end.as_deref();
        &self.keys.start..end.expect("a collection's prefix ends in a slash")
    }

    /// A renderer for the response.
    pub fn renderer(&self) -> Renderer {
        let renderer = Renderer::new(self.collection().clone(), self.format);
        match self.takes_both_encodings {
            true => renderer.with_fallback(matches!(self.verb, Verb::Watch { .. })),
            false => renderer,
        }
    }
}

/// The segments of `path`. Those that had escapes are kept in `decoded`.
fn segments_of<'a, 'p>(
    path: &'p str,
    decoded: &'a OnceCell<Vec<Cow<'p, str>>>,
) -> Result<Vec<&'a str>, Status> {
    let mut segments = Vec::with_capacity(USUAL_SEGMENTS);
    if path.contains('%') {
        let all = path.split_terminator('/').skip(1);
        let all = all.map(|it| percent_decode_str(it).decode_utf8());
        let all: Vec<_> = (all.collect::<Result<_, _>>())
            .map_err(|_| Status::bad_request("the path is not valid UTF-8"))?;
        segments.extend(decoded.get_or_init(|| all).iter().map(|it| &**it));
    } else {
        segments.extend(path.split_terminator('/').skip(1));
    }
    match segments.contains(&"") {
        true => Err(Status::unknown_path()),
        false => Ok(segments),
    }
}

/// Clients take a 404 for the absence of the object, and a garbage collector then deletes its dependents.
/// So a collection's objects get none at another version that Kubernetes might serve.
fn refusal_of_unserved(catalog: &Catalog, group: &str, version: &str, plural: &str) -> Status {
    let same = (catalog.served()).find(|it| it.group == group && it.plural == plural);
    match same.filter(|it| it.may_have_version(version)) {
        Some(it) => Status::bad_request(format!(
            "{} are served only as {}, and not as {version:.64}",
            it.resource(),
            it.version
        )),
        None => Status::unknown_path(),
    }
}

/// What a path names.
struct Target<'a> {
    collection: &'a Arc<Collection>,
    namespace: Option<&'a str>,
    name: Option<&'a str>,
    subresource: Option<Subresource>,
    /// Whether it is one of the older `/watch/` paths.
    watch: bool,
}

impl<'a> Target<'a> {
    fn find(catalog: &'a Catalog, segments: &[&'a str]) -> Result<Self, Status> {
        let (group, version, rest) = match segments {
            ["api", version, rest @ ..] => ("", *version, rest),
            ["apis", group, version, rest @ ..] => (*group, *version, rest),
            _ => return Err(Status::unknown_path()),
        };
        let watch = rest.first() == Some(&"watch");
        let (namespace, rest) = match &rest[usize::from(watch)..] {
            rest @ (["namespaces", _] | ["namespaces", _, "status"]) => (None, rest),
            ["namespaces", namespace, rest @ ..] => (Some(*namespace), rest),
            rest => (None, rest),
        };
        let (plural, name, subresource) = match *rest {
            [plural] => (plural, None, None),
            [plural, name] => (plural, Some(name), None),
            [plural, name, subresource] if !watch => (plural, Some(name), Some(subresource)),
            _ => return Err(Status::unknown_path()),
        };
        let collection = (catalog.find(group, version, plural))
            .ok_or_else(|| refusal_of_unserved(catalog, group, version, plural))?;
        if (namespace.is_some() || name.is_some()) && namespace.is_some() != collection.namespaced {
            return Err(Status::unknown_path());
        }
        let served = |name| {
            Subresource::of(collection, name).ok_or_else(|| {
                Status::not_served(&format!("{} have no /{name} here", collection.resource()))
            })
        };
        let subresource = subresource.map(served).transpose()?;
        let unusable = |part: &&str| matches!(*part, "." | "..") || part.contains(['/', '%']);
        if let Some(part) = namespace.into_iter().chain(name).find(unusable) {
            return Err(Status::bad_request(format!(
                "the name {part:?} may not be '.' or '..', nor contain '/' or '%'"
            )));
        }
        Ok(Self {
            collection,
            namespace,
            name,
            subresource,
            watch,
        })
    }

    fn read(self, catalog: &Catalog, options: &Options, accept: &str) -> Result<Read, Status> {
        let mut selector = Selector::parse(
            self.collection.clone(),
            options.get("labelSelector"),
            options.get("fieldSelector"),
        )?
        .sharded(options.get("shardSelector"))?;
        for (field, value) in [
            (FieldId::Namespace, self.namespace),
            (FieldId::Name, self.name),
        ] {
            if let Some(value) = value {
                selector = selector.pin(field, value);
            }
        }
        selector.require_short_names()?;
        let mut keys = selector.keys();
        let is_watch = self.watch || options.flag("watch") == Some(true);
        let verb = if is_watch && self.subresource.is_none() {
            options.watch()?
        } else if self.name.is_some() {
            options.get_one()?
        } else {
            options.list(catalog, &mut keys)?
        };
        let (format, takes_both_encodings) = match self.subresource {
            Some(Subresource::Scale) => {
                (accept::negotiate_for_write(self.collection, accept)?, false)
            }
            _ => accept::negotiate(
                self.collection,
                accept,
                matches!(verb, Verb::List { .. }),
                options.get("includeObject"),
            )?,
        };
        Ok(Read {
            verb,
            selector,
            keys,
            subresource: self.subresource,
            format,
            takes_both_encodings,
            error_encoding: Encoding::for_errors(accept),
            timeout: options.timeout()?,
        })
    }
}
