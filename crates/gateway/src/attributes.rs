//! Recognises the reads that memory may answer, and names them as kube-apiserver's authorizers do.
//!
//! The rights that are checked must be those of the objects that the cache then sends. So anything
//! that the two servers might parse differently is not recognised, and goes to kube-apiserver.

use http::header::{ACCEPT, UPGRADE};
use http::request::Parts;
use http::{HeaderName, Method};
use tidemark_clients::verb_and_resource;

use crate::memory::{KindName, resource_name};
use crate::passed_watch::PassedWatch;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Verb {
    #[default]
    Get,
    List,
    Watch,
}

impl Verb {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Get => "get",
            Self::List => "list",
            Self::Watch => "watch",
        }
    }
}

/// A get, list or watch. Whatever the request does not name is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Attributes {
    pub verb: Verb,
    pub group: String,
    pub version: String,
    pub plural: String,
    /// The namespace in the path. A namespace that is got by name counts as lying in itself.
    pub namespace: String,
    /// The name in the path, or the one that the field selector demands.
    pub name: String,
    pub field_selector: String,
    pub label_selector: String,
    pub has_shard_selector: bool,
    /// Whether it has the option `sendInitialEvents`.
    pub names_initial_events: bool,
    /// The revision that a list asks for, unless a later one will do.
    pub past_revision: Option<i64>,
    /// Whether it is a list, or a watch that begins with the objects.
    pub lists_objects: bool,
}

impl Attributes {
    pub fn of(request: &Parts) -> Option<Self> {
        Self::with_watch(request, PassedWatch::of(request))
    }

    /// The same for a request of which `watch` is known already.
    pub fn with_watch(request: &Parts, watch: Option<PassedWatch>) -> Option<Self> {
        let is_special =
            |name: &HeaderName| name == UPGRADE || name.as_str().starts_with("impersonate-");
        if request.method != Method::GET || request.headers.keys().any(is_special) {
            return None;
        }
        let mut attributes = Self::from_path(request.uri.path())?;
        attributes.read_query(request.uri.query().unwrap_or_default())?;
        attributes.lists_objects = watch.map_or(attributes.verb == Verb::List, |watch| {
            watch.begins_with_state
        });
        Some(attributes)
    }

    /// What the path alone says.
    pub fn from_path(path: &str) -> Option<Self> {
        let segments: Vec<&str> = path.split('/').skip(1).collect();
        let is_odd = |segment: &&str| matches!(*segment, "" | "." | "..") || segment.contains('%');
        if segments.iter().any(is_odd) {
            return None;
        }
        let (group, version, rest) = match &segments[..] {
            ["api", version, rest @ ..] => ("", *version, rest),
            ["apis", group, version, rest @ ..] => (*group, *version, rest),
            _ => return None,
        };
        let (namespace, plural, name) = match *rest {
            ["watch" | "proxy", ..] | ["namespaces", _, "status" | "finalize", ..] => return None,
            ["namespaces", name] if group.is_empty() => (name, "namespaces", name),
            // kube-apiserver takes the name for a namespace too, and so finds no such custom object.
            ["namespaces", _] => return None,
            ["namespaces", namespace, plural] => (namespace, plural, ""),
            ["namespaces", namespace, plural, name] => (namespace, plural, name),
            [plural] => ("", plural, ""),
            [plural, name] => ("", plural, name),
            _ => return None,
        };
        // With a dot, "leases.coordination.k8s.io" in the core group would name the real leases.
        (!plural.contains('.')).then(|| Self {
            verb: if name.is_empty() {
                Verb::List
            } else {
                Verb::Get
            },
            group: group.into(),
            version: version.into(),
            plural: plural.into(),
            namespace: namespace.into(),
            name: name.into(),
            ..Self::default()
        })
    }

    fn read_query(&mut self, query: &str) -> Option<()> {
        // Go drops a pair that holds a semicolon or a broken escape.
        if query.contains(';') || has_broken_escape(query) {
            return None;
        }
        let (mut seen, mut matching, mut is_paged) = (Vec::new(), String::new(), false);
        for (option, value) in form_urlencoded::parse(query.as_bytes()) {
            match &*option {
                _ if seen.contains(&option) => return None,
                "watch" | "fieldSelector" | "labelSelector" | "shardSelector"
                    if self.verb == Verb::Get =>
                {
                    return None;
                }
                "watch" if is_true(&value) => self.verb = Verb::Watch,
                "fieldSelector" => self.field_selector = value.into_owned(),
                "labelSelector" => self.label_selector = value.into_owned(),
                "resourceVersion" => {
                    self.past_revision = value.parse().ok().filter(|revision| *revision > 0);
                }
                "resourceVersionMatch" => matching = value.into_owned(),
                "shardSelector" => self.has_shard_selector = !value.is_empty(),
                "sendInitialEvents" => self.names_initial_events = true,
                "pretty" => return None,
                "limit" | "timeoutSeconds" if value.is_empty() => return None,
                "limit" => is_paged = value.parse().is_ok_and(|limit: i64| limit > 0),
                _ => {}
            }
            seen.push(option);
        }
        // With neither, as when an informer lists again, the revision is only a lower bound.
        let is_exact = matching == "Exact" || (matching.is_empty() && is_paged);
        if self.verb != Verb::List || !is_exact {
            self.past_revision = None;
        }
        let is_plain = |byte: u8| byte.is_ascii_graphic() && !b"\\%".contains(&byte);
        if !self.field_selector.bytes().all(is_plain) {
            return None;
        }
        if self.verb != Verb::Get {
            let names: Vec<_> = self.required("metadata.name").collect();
            match names[..] {
                [] => {}
                [name] if !matches!(name, "." | "..") && !name.contains(['/', '=']) => {
                    self.name = name.to_owned();
                }
                _ => return None,
            }
        }
        Some(())
    }

    /// The values that the field selector demands of `field`.
    pub fn required<'a>(&'a self, field: &'a str) -> impl Iterator<Item = &'a str> {
        self.field_selector.split(',').filter_map(move |term| {
            let value = term.strip_prefix(field)?.strip_prefix('=')?;
            Some(value.strip_prefix('=').unwrap_or(value))
        })
    }

    /// Whether the field selector has a term about `field`.
    pub fn selects_on(&self, field: &str) -> bool {
        let mut terms = self.field_selector.split(',');
        terms.any(|term| term.split(['=', '!']).next() == Some(field))
    }

    /// Whether it asks for more objects than those of one name or one node.
    pub fn is_wide(&self) -> bool {
        let is_for_one_node = self.required("spec.nodeName").any(|node| !node.is_empty());
        self.lists_objects && self.name.is_empty() && !is_for_one_node
    }

    pub fn resource(&self) -> String {
        resource_name(&self.group, &self.plural)
    }

    pub fn kind(&self) -> KindName {
        (self.resource(), self.version.clone())
    }

    /// Whether kube-apiserver has this path for a kind of that scope.
    pub fn fits_scope(&self, namespaced: bool) -> bool {
        match (namespaced, self.verb) {
            (true, Verb::Get) => !self.namespace.is_empty(),
            (true, _) => true,
            (false, Verb::Get) if self.plural == "namespaces" => self.namespace == self.name,
            // Some such kinds refuse a selector on the namespace, and others match it against "".
            (false, _) => {
                self.namespace.is_empty() && !self.field_selector.contains("metadata.namespace")
            }
        }
    }
}

/// Whether a `%` is not followed by two hexadecimal digits.
pub fn has_broken_escape(text: &str) -> bool {
    let is_escape =
        |rest: &str| rest.len() >= 2 && rest.bytes().take(2).all(|byte| byte.is_ascii_hexdigit());
    !text.split('%').skip(1).all(is_escape)
}

/// Whether the request accepts a table, whose columns are up to kube-apiserver's release.
pub fn wants_table(request: &Parts) -> bool {
    let mut accepted = request.headers.get_all(ACCEPT).iter();
    accepted.any(|value| {
        value
            .to_str()
            .map_or(true, |text| text.contains("as=Table"))
    })
}

/// Whether kube-apiserver would let the request last for any time, and not wait for it when it stops.
pub fn is_long_running(request: &Parts) -> bool {
    let subresource = match resource_path(request)[..] {
        ["namespaces", _, _, _, subresource, ..] => subresource,
        ["namespaces", ..] => "",
        [_, _, subresource, ..] => subresource,
        _ => "",
    };
    matches!(
        subresource,
        "attach" | "exec" | "log" | "portforward" | "proxy"
    ) || is_watch(request)
}

pub fn is_watch(request: &Parts) -> bool {
    request.method == Method::GET
        && match resource_path(request)[..] {
            ["watch", _, ..] => true,
            ["namespaces", _, "status" | "finalize"] => false,
            [_] | ["namespaces", _, _] => option(request, "watch").is_some_and(|it| is_true(&it)),
            _ => false,
        }
}

/// The resource that any request is about, such as `leases.coordination.k8s.io`. Empty if none.
pub fn resource_of(request: &Parts) -> String {
    let name = verb_and_resource(request).1.to_string();
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-".contains(&byte);
    match name.bytes().all(is_plain) {
        true => name,
        false => String::new(),
    }
}

/// The segments of the path that follow its group and version.
fn resource_path(request: &Parts) -> Vec<&str> {
    let mut segments = request.uri.path().trim_matches('/').split('/');
    match segments.next() {
        Some("api") => segments.skip(1).collect(),
        Some("apis") => segments.skip(2).collect(),
        _ => Vec::new(),
    }
}

pub fn continue_token(request: &Parts) -> Option<String> {
    option(request, "continue").filter(|token| !token.is_empty())
}

/// The first value of a query option, which is the one that kube-apiserver takes.
pub fn option(request: &Parts, name: &str) -> Option<String> {
    // Go drops a pair that holds a semicolon.
    let pairs = request
        .uri
        .query()?
        .split('&')
        .filter(|pair| !pair.contains(';'));
    let mut options = pairs.flat_map(|pair| form_urlencoded::parse(pair.as_bytes()));
    let (_, value) = options.find(|(option, _)| option == name)?;
    Some(value.into_owned())
}

/// As in Kubernetes, every value but `0` and `false` is true, the empty one included.
pub fn is_true(value: &str) -> bool {
    value != "0" && !value.eq_ignore_ascii_case("false")
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn of(uri: &str) -> Option<Attributes> {
        Attributes::of(&http::Request::get(uri).body(()).unwrap().into_parts().0)
    }

    #[test]
    fn reads_are_named_as_kube_apiserver_names_them() {
        for (uri, expected) in [
            ("/api/v1/pods?watch=false", "list pods /"),
            ("/api/v1/namespaces/a/pods/b", "get pods a/b"),
            ("/api/v1/namespaces/a", "get namespaces a/a"),
            (
                "/apis/apps/v1/namespaces/a/deployments?watch",
                "watch deployments.apps a/",
            ),
            (
                "/api/v1/nodes?fieldSelector=a%3Db,metadata.name%3D%3Dn",
                "list nodes /n",
            ),
            (
                "/api/v1/nodes?fieldSelector=metadata.name!%3Dn",
                "list nodes /",
            ),
        ] {
            let read = of(uri).unwrap();
            let (verb, resource) = (read.verb.as_str(), read.resource());
            let named = format!("{verb} {resource} {}/{}", read.namespace, read.name);
            assert_eq!(named, expected);
        }
    }

    #[test]
    fn only_an_exact_list_is_a_read_of_the_past() {
        for (options, expected) in [
            ("timeout=5m", None),
            ("limit=0", None),
            ("limit=500", Some(5)),
            ("limit=500&watch=1", None),
            ("limit=500&resourceVersionMatch=NotOlderThan", None),
            ("resourceVersionMatch=Exact", Some(5)),
            ("labelSelector=resourceVersionMatch=Exact", None),
        ] {
            let read = of(&format!("/api/v1/pods?resourceVersion=5&{options}")).unwrap();
            assert_eq!(read.past_revision, expected, "{options}");
        }
    }

    #[test]
    fn whatever_two_servers_might_read_differently_is_not_recognised() {
        for uri in [
            "/apis",
            "/api/v1/watch/pods",
            "/api/v1/pods/",
            "/api/v1/leases.coordination.k8s.io",
            "/api/v1/namespaces/a/pods/b/log",
            "/api/v1/namespaces/a/status",
            "/api/v1/namespaces/a%2Fb/secrets",
            "/api/v1/namespaces/a/secrets/b?watch=1",
            "/api/v1/secrets?watch=0&watch=1",
            "/api/v1/namespaces/a/secrets/b?shardSelector=any",
            "/api/v1/secrets?fieldSelector=metadata.name=a;",
            "/api/v1/secrets?fieldSelector=metadata.name=a%zz",
            "/api/v1/secrets?fieldSelector=metadata.name=+a",
            "/api/v1/secrets?fieldSelector=type=x%5C,metadata.name=a",
            "/api/v1/secrets?fieldSelector=metadata.name=a,metadata.name=b",
        ] {
            assert_eq!(of(uri), None, "{uri}");
        }
    }
}
