//! Keeps foreign web pages away from a port without TLS, which a browser would otherwise open to them.

use std::net::IpAddr;

use axum::body::Body;
use futures::future::ready;
use http::header::{HOST, ORIGIN};
use http::{HeaderMap, Request, Uri};

use crate::monitoring::HEALTH_PATHS;
use crate::server::FromFn;
use crate::{Responding, Service, refusal};

/// By which names a port may be called.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Names {
    /// Those that no site on the internet can have. A site can make its own name resolve to loopback.
    Local,
    Any,
}

pub(crate) fn refuse_foreign_pages(service: impl Service, names: Option<Names>) -> impl Service {
    FromFn(move |request: Request<Body>| -> Responding {
        let why = names.and_then(|names| objection(request.headers(), names));
        match why.filter(|_| !HEALTH_PATHS.contains(&request.uri().path())) {
            Some(why) => Box::pin(ready(Ok(refusal::forbidden(why).map(Body::new)))),
            None => service.respond(request),
        }
    })
}

/// A browser speaks only HTTP/1.1 without TLS, so it always sends the name in `Host`.
fn objection(headers: &HeaderMap, names: Names) -> Option<&'static str> {
    let parse = |name| Some(Uri::try_from(headers.get(name)?.as_bytes()).unwrap_or_default());
    let (host, origin) = (parse(HOST), parse(ORIGIN));
    if names == Names::Local && host.as_ref().is_some_and(|it| !is_local(it)) {
        return Some(
            "a port without TLS takes no domain name in Host, since a web page could have sent it: use the IP address or localhost, or give the server --insecure",
        );
    }
    let is_own = |origin: &Uri| host.is_some_and(|it| it.authority() == origin.authority());
    (origin.is_some_and(|it| !is_loopback(&it) && !is_own(&it)))
        .then_some("a port without TLS serves no web page of another site (see the header Origin)")
}

fn address(uri: &Uri) -> Option<IpAddr> {
    uri.host()?.trim_matches(['[', ']']).parse().ok()
}

fn is_loopback(uri: &Uri) -> bool {
    let last_label = uri.host().and_then(|it| it.rsplit('.').next());
    last_label.is_some_and(|it| it.eq_ignore_ascii_case("localhost"))
        || address(uri).is_some_and(|it| it.is_loopback())
}

fn is_local(uri: &Uri) -> bool {
    is_loopback(uri) || address(uri).is_some() || uri.host().is_some_and(|it| !it.contains('.'))
}
