//! Names any request of the Kubernetes API by its verb and resource, without judging it.

use std::fmt;

use http::Method;
use http::request::Parts;

/// What a request is about. It is written as kubectl takes it: `leases.coordination.k8s.io`.
#[derive(Clone, Copy, Default, Hash)]
pub struct Resource<'a> {
    /// Empty if the request is about no resource.
    pub plural: &'a str,
    /// Empty for the core group.
    pub group: &'a str,
}

impl fmt::Display for Resource<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.group {
            "" => formatter.write_str(self.plural),
            group => write!(formatter, "{}.{group}", self.plural),
        }
    }
}

/// The verb and the resource that kube-apiserver would log for `request`.
pub fn verb_and_resource(request: &Parts) -> (&'static str, Resource<'_>) {
    let mut segments = request.uri.path().trim_matches('/').split('/');
    let mut next = || segments.next().unwrap_or_default();
    let (group, rest) = match next() {
        "api" => ("", [(); 6].map(|()| next())),
        "apis" => (next(), [(); 6].map(|()| next())),
        _ => ("", [""; 6]),
    };
    let has_watch_path = rest[1] == "watch";
    let (plural, name) = match rest[1 + usize::from(has_watch_path)..] {
        ["namespaces", name, "" | "status" | "finalize", ..] => ("namespaces", name),
        ["namespaces", _, plural, name, ..] | [plural, name, ..] => (plural, name),
        _ => unreachable!("there are at least four"),
    };
    let has_watch_option = || {
        let mut options = request.uri.query().unwrap_or_default().split('&');
        let value = options.find_map(|it| match it.strip_prefix("watch")? {
            "" => Some(""),
            rest => rest.strip_prefix('='),
        });
        value.is_some_and(|it| it != "0" && !it.eq_ignore_ascii_case("false"))
    };
    let verb = match request.method {
        Method::GET if has_watch_path => "watch",
        Method::GET if plural.is_empty() || !name.is_empty() => "get",
        Method::GET if has_watch_option() => "watch",
        Method::GET => "list",
        Method::POST => "create",
        Method::PUT => "update",
        Method::PATCH => "patch",
        Method::DELETE if name.is_empty() => "deletecollection",
        Method::DELETE => "delete",
        _ => "other",
    };
    let group = if plural.is_empty() { "" } else { group };
    (verb, Resource { plural, group })
}

#[test]
fn requests_are_named_as_kube_apiserver_names_them() {
    for (line, expected) in [
        ("GET /api/v1/pods?watches=1&watch=false", "list pods"),
        ("GET /api/v1/pods?limit=5&watch", "watch pods"),
        ("GET /api/v1/watch/namespaces/a/pods/b", "watch pods"),
        ("GET /api/v1/namespaces/a/pods/b/log?watch=1", "get pods"),
        ("GET /api/v1/namespaces", "list namespaces"),
        ("PUT /api/v1/namespaces/a/status", "update namespaces"),
        ("POST /apis/batch/v1/namespaces/a/jobs", "create jobs.batch"),
        ("DELETE /api/v1/nodes/", "deletecollection nodes"),
        ("GET /apis/batch/v1", "get "),
        ("BREW /", "other "),
    ] {
        let (method, uri) = line.split_once(' ').unwrap();
        let request = http::Request::builder().method(method).uri(uri);
        let (request, ()) = request.body(()).unwrap().into_parts();
        let (verb, resource) = verb_and_resource(&request);
        assert_eq!(format!("{verb} {resource}"), expected, "{line}");
    }
}
