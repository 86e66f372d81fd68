//! The answers that a port gives by itself, each in the form that its client understands.

use bytes::Bytes;
use http::{HeaderMap, Request, Response, StatusCode, header};
use http_body_util::Full;

use crate::handshake::Lack;

/// For a connection over the limit. Both forms make a client try again.
pub(crate) fn too_many_connections<B>(
    request: &Request<B>,
    retry_after_seconds: u16,
) -> Response<Full<Bytes>> {
    const MESSAGE: &str =
        "too many connections: the server has no more file descriptors for this client";
    if is_grpc(request.headers()) {
        return tonic::Status::unavailable(MESSAGE).into_http();
    }
    retry_later(MESSAGE, retry_after_seconds)
}

/// For a read on a connection that holds too many unsent answers.
pub(crate) fn too_much_unsent() -> Response<Full<Bytes>> {
    retry_later("too many answers on this connection are still unread", 1)
}

/// For a new connection to a server that only finishes its last requests.
pub(crate) fn stopping<B>(_: &Request<B>) -> Response<Full<Bytes>> {
    retry_later("the server is stopping", 1)
}

fn retry_later(message: &str, retry_after_seconds: u16) -> Response<Full<Bytes>> {
    let fields = format!(
        r#""reason":"TooManyRequests","details":{{"retryAfterSeconds":{retry_after_seconds}}}"#
    );
    let mut response = status(StatusCode::TOO_MANY_REQUESTS, message, &fields);
    response
        .headers_mut()
        .insert(header::RETRY_AFTER, retry_after_seconds.into());
    response
}

/// For a client without credentials that asks for more than a health check.
pub(crate) fn unauthenticated<B>(request: &Request<B>, lack: Lack) -> Response<Full<Bytes>> {
    let message = match lack {
        Lack::Tls => "this port speaks TLS: use https",
        Lack::Certificate => "this request needs a client certificate, and none was presented",
        Lack::Admission => "the name in this certificate is denied by the server's --denied",
    };
    if is_grpc(request.headers()) {
        return tonic::Status::unauthenticated(message).into_http();
    }
    status(
        StatusCode::UNAUTHORIZED,
        message,
        r#""reason":"Unauthorized""#,
    )
}

/// For a request that may come from a foreign web page.
pub(crate) fn forbidden(message: &str) -> Response<Full<Bytes>> {
    status(StatusCode::FORBIDDEN, message, r#""reason":"Forbidden""#)
}

pub(crate) fn is_grpc(headers: &HeaderMap) -> bool {
    let content_type = headers.get(header::CONTENT_TYPE);
    content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"))
}

/// A Kubernetes `Status`. `message` must need no escaping, and `fields` are JSON members.
fn status(code: StatusCode, message: &str, fields: &str) -> Response<Full<Bytes>> {
    let body = format!(
        r#"{{"kind":"Status","apiVersion":"v1","metadata":{{}},"status":"Failure","message":"{message}",{fields},"code":{}}}"#,
        code.as_u16()
    );
    Response::builder()
        .status(code)
        .header(header::CONTENT_TYPE, "application/json")
        .body(Full::from(body))
        .expect("the headers are valid")
}
