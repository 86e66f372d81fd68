//! Turns header fields into a request, and a response's head into fields (RFC 9113, section 8).

use std::cell::RefCell;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use http::header::{CONNECTION, CONTENT_LENGTH, DATE, TE, TRANSFER_ENCODING, UPGRADE};
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Uri, Version, response};

use super::hpack::{self, Field, Name};
use crate::limits::MAX_HEADER_NAMES;
use crate::raw_target;

/// The fields of one header block, as they are decoded.
#[derive(Default)]
pub struct Fields {
    method: Option<Bytes>,
    scheme: Option<Bytes>,
    authority: Option<Bytes>,
    path: Option<Bytes>,
    headers: HeaderMap,
    /// Their size as HPACK counts it, with 32 bytes more for each.
    pub bytes: usize,
    is_malformed: bool,
}

#[derive(Debug, PartialEq)]
pub enum Unacceptable {
    Malformed,
    TooLarge,
}

impl Fields {
    /// Beyond `max_bytes` it only counts, since a short block can repeat a long field very often.
    pub fn add(&mut self, field: &Field, max_bytes: usize) {
        self.bytes += field.bytes;
        if self.is_too_large(max_bytes) {
            return;
        }
        let place = match &field.name {
            Name::Method => &mut self.method,
            Name::Scheme => &mut self.scheme,
            Name::Authority => &mut self.authority,
            Name::Path => &mut self.path,
            Name::Header(name)
                if !is_of_http1(name) && (name != TE || field.value == "trailers") =>
            {
                let value = HeaderValue::from_maybe_shared(field.value.clone());
                let is_added = value.is_ok_and(|it| self.headers.try_append(name, it).is_ok());
                return self.is_malformed |= !is_added;
            }
            Name::Header(_) | Name::Forbidden => return self.is_malformed = true,
        };
        self.is_malformed |=
            place.replace(field.value.clone()).is_some() || !self.headers.is_empty();
    }

    fn is_too_large(&self, max_bytes: usize) -> bool {
        self.bytes > max_bytes || self.headers.keys_len() > MAX_HEADER_NAMES
    }

    /// Whether they begin a request, and so are no trailers.
    pub fn has_method(&self) -> bool {
        self.method.is_some()
    }

    /// The request's head, with the length that it announces for its body.
    pub fn into_request(self, max_bytes: usize) -> Result<Request<Option<u64>>, Unacceptable> {
        if self.is_too_large(max_bytes) {
            return Err(Unacceptable::TooLarge);
        }
        self.request().ok_or(Unacceptable::Malformed)
    }

    fn request(self) -> Option<Request<Option<u64>>> {
        let method = Method::from_bytes(&self.method.filter(|_| !self.is_malformed)?).ok()?;
        let (scheme, path) = (self.scheme?, self.path.filter(|path| !path.is_empty())?);
        let escaped = |_| PathAndQuery::try_from(raw_target::escaped(&path));
        let mut uri = http::uri::Parts::default();
        uri.path_and_query = Some(
            PathAndQuery::from_maybe_shared(path.clone())
                .or_else(escaped)
                .ok()?,
        );
        // gRPC's clients put all sorts of text there, such as a socket's path, and Go takes it.
        uri.authority = (self.authority).and_then(|text| Authority::from_maybe_shared(text).ok());
        if uri.authority.is_some() {
            uri.scheme = Some(Scheme::try_from(&scheme[..]).ok()?);
        }
        let mut request = Request::new(None);
        for length in self.headers.get_all(CONTENT_LENGTH) {
            let is_number = length.as_bytes().iter().all(u8::is_ascii_digit);
            let length = length.to_str().ok().filter(|_| is_number)?.parse().ok()?;
            if *request.body_mut().get_or_insert(length) != length {
                return None;
            }
        }
        (*request.method_mut(), *request.uri_mut()) = (method, Uri::from_parts(uri).ok()?);
        (*request.version_mut(), *request.headers_mut()) = (Version::HTTP_2, self.headers);
        Some(request)
    }

    /// `None` if they are not acceptable as a request's trailers.
    pub fn into_trailers(self, max_bytes: usize) -> Option<HeaderMap> {
        let is_too_large = self.is_too_large(max_bytes);
        let pseudo = [self.method, self.scheme, self.authority, self.path];
        let is_good = !self.is_malformed && !is_too_large && pseudo.iter().all(Option::is_none);
        is_good.then_some(self.headers)
    }
}

/// Whether it is about an HTTP/1.1 connection, and so must not appear in HTTP/2.
fn is_of_http1(name: &HeaderName) -> bool {
    matches!(*name, CONNECTION | TRANSFER_ENCODING | UPGRADE)
        || matches!(name.as_str(), "keep-alive" | "proxy-connection")
}

/// `length` is that of the body, if it is known and has any bytes.
pub fn put_response(out: &mut Vec<u8>, head: &response::Parts, length: Option<u64>) {
    hpack::put_status(out, head.status);
    put_headers(out, &head.headers);
    if let Some(length) = length.filter(|_| !head.headers.contains_key(CONTENT_LENGTH)) {
        hpack::put_header(out, &CONTENT_LENGTH, HeaderValue::from(length).as_bytes());
    }
    if !crate::refusal::is_grpc(&head.headers) && !head.headers.contains_key(DATE) {
        put_date(out);
    }
}

pub fn put_headers(out: &mut Vec<u8>, headers: &HeaderMap) {
    for (name, value) in headers.iter().filter(|(name, _)| !is_of_http1(name)) {
        hpack::put_header(out, name, value.as_bytes());
    }
}

fn put_date(out: &mut Vec<u8>) {
    thread_local! {
        static LATEST: RefCell<(u64, String)> = RefCell::default();
    }
    let now = SystemTime::now().max(UNIX_EPOCH);
    let second = now.duration_since(UNIX_EPOCH).map_or(0, |it| it.as_secs());
    LATEST.with_borrow_mut(|latest| {
        if latest.0 != second {
            *latest = (second, httpdate::fmt_http_date(now));
        }
        hpack::put_header(out, &DATE, latest.1.as_bytes());
    });
}

#[test]
fn a_request_always_has_room_for_the_headers_that_a_gateway_adds() {
    let with_names = |count: usize| {
        let mut fields = Fields::default();
        let own = [
            (Name::Method, "GET"),
            (Name::Scheme, "https"),
            (Name::Path, "/"),
        ];
        let further = (0..count).map(|nth| (Name::Header(format!("n{nth}").parse().unwrap()), ""));
        for (name, value) in own.into_iter().chain(further) {
            let (value, bytes) = (value.into(), 1);
            fields.add(&Field { name, value, bytes }, 1 << 20);
        }
        fields.into_request(1 << 20).map(|it| it.headers().len())
    };
    assert_eq!(with_names(6000), Ok(6000));
    assert_eq!(with_names(6001), Err(Unacceptable::TooLarge));
    assert_eq!(with_names(24_576), Err(Unacceptable::TooLarge));
}
