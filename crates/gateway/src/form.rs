//! Gives the cache's own answers the form that kube-apiserver's have, or finds that it cannot.

use axum::body::Body;
use bytes::Bytes;
use futures::TryStreamExt;
use http::header::{
    ACCEPT, ACCEPT_ENCODING, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_TYPE, ORIGIN,
    STRICT_TRANSPORT_SECURITY, USER_AGENT, VARY,
};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, Response};

use crate::attributes::{Attributes, Verb, is_true, option, wants_table};
use crate::audit::{AUDIT_ID, audit_id};
use crate::route::Why;

const JSON: &str = "application/json";
const PROTOBUF: &str = "application/vnd.kubernetes.protobuf";
/// Go's sort keeps equal choices in their order only up to this many.
const MAX_CHOICES: usize = 12;

/// Why only kube-apiserver can give this read the right form.
pub fn obstacle(request: &Parts, read: &Attributes) -> Option<Why> {
    let (headers, verb) = (&request.headers, read.verb);
    if !is_first_choice_known(headers, verb) {
        return Some(if wants_table(request) {
            Why::Table
        } else {
            Why::Format
        });
    }
    // Which origins are allowed is a flag of kube-apiserver's that it does not publish.
    if headers.contains_key(ORIGIN) {
        return Some(Why::Origin);
    }
    // kube-apiserver makes an annotation of these kinds from a field, and leaves it out of the metadata alone.
    let accept = headers.get(ACCEPT).and_then(|accept| accept.to_str().ok());
    if matches!(
        (&*read.group, &*read.plural),
        ("apps", "daemonsets" | "deployments")
    ) && accept.is_some_and(|it| it.contains("as="))
    {
        return Some(Why::Format);
    }
    // Whether such a page says how many objects remain depends on kube-apiserver's release.
    let is_paged = option(request, "limit").is_some_and(|limit| limit != "0");
    if verb == Verb::List && is_paged && read.selects_on("metadata.namespace") {
        return Some(Why::Format);
    }
    // Memory would close this state with a bookmark, which kube-apiserver does only if it is asked to.
    let flag = |name| option(request, name).is_some_and(|value| is_true(&value));
    if verb == Verb::Watch && flag("sendInitialEvents") && !flag("allowWatchBookmarks") {
        return Some(Why::Format);
    }
    (is_for_people(headers, verb) && headers.contains_key(ACCEPT_ENCODING)).then_some(Why::Format)
}

/// Whether memory and kube-apiserver are sure to make the same choice from `Accept`.
fn is_first_choice_known(headers: &HeaderMap, verb: Verb) -> bool {
    let Ok(accept) = headers.get(ACCEPT).map_or(Ok(""), HeaderValue::to_str) else {
        return false;
    };
    let choices = Vec::from_iter(accept.split(',').map(|choice| choice.trim_matches(' ')));
    if accept.contains("q=") || choices.len() > MAX_CHOICES {
        return false;
    }
    let metadata = match verb {
        Verb::List => "as=PartialObjectMetadataList",
        Verb::Get | Verb::Watch => "as=PartialObjectMetadata",
    };
    for (index, choice) in choices.iter().enumerate() {
        let (media_type, parameters) = choice.split_once(';').unwrap_or((choice, ""));
        let mut parameters = Vec::from_iter(parameters.split_terminator(';').map(str::trim));
        parameters.retain(|parameter| *parameter != "stream=watch");
        parameters.sort_unstable();
        let is_metadata = parameters == [metadata, "g=meta.k8s.io", "v=v1"];
        match media_type {
            _ if !is_metadata && !parameters.is_empty() => return false,
            JSON => return true,
            // A custom kind has no protobuf of its own, so the next choice may count.
            PROTOBUF => {}
            // kube-apiserver puts a wildcard behind every other choice.
            "*/*" => return index + 1 == choices.len(),
            _ => return accept.is_empty(),
        }
    }
    true
}

/// kube-apiserver indents JSON for the programs that people read it with.
fn is_for_people(headers: &HeaderMap, verb: Verb) -> bool {
    let agent = headers.get(USER_AGENT).map(HeaderValue::as_bytes);
    let is = |name: &str| agent.is_some_and(|agent| agent.starts_with(name.as_bytes()));
    verb != Verb::Watch && (is("curl") || is("Wget") || is("Mozilla/5.0"))
}

/// It also indents the failure of a request that takes nothing but metadata.
fn takes_no_status(headers: &HeaderMap) -> bool {
    let accept = headers.get(ACCEPT).and_then(|accept| accept.to_str().ok());
    accept.is_some_and(|accept| accept.split(',').all(|choice| choice.contains("as=")))
}

/// Adds what kube-apiserver adds to every answer. `transport_security` is that header of its own.
pub fn complete(
    request: &Parts,
    verb: Verb,
    transport_security: Option<HeaderValue>,
    mut response: Response<Body>,
) -> Response<Body> {
    let is_indented = is_for_people(&request.headers, verb)
        || (!response.status().is_success() && takes_no_status(&request.headers));
    let headers = response.headers_mut();
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-cache, private"));
    headers.entry(AUDIT_ID).or_insert_with(|| audit_id(request));
    headers.extend(transport_security.map(|value| (STRICT_TRANSPORT_SECURITY, value)));
    if headers.contains_key(CONTENT_ENCODING) {
        headers.insert(VARY, HeaderValue::from_static("Accept-Encoding"));
    } else if is_indented && headers.get(CONTENT_TYPE).is_some_and(|name| name == JSON) {
        let mut indenter = Indenter::default();
        let indent = move |chunk: Bytes| indenter.indent(&chunk);
        return response.map(|body| Body::from_stream(body.into_data_stream().map_ok(indent)));
    }
    response
}

/// Lays a stream of JSON out as Go's `json.Indent` does.
#[derive(Default)]
struct Indenter {
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
    /// An empty object or array stays on one line, so the break after a bracket is put off.
    has_just_opened: bool,
}

impl Indenter {
    fn indent(&mut self, chunk: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(2 * chunk.len());
        for &byte in chunk {
            if self.is_in_string {
                self.is_in_string = self.is_escaped || byte != b'"';
                self.is_escaped = !self.is_escaped && byte == b'\\';
                out.push(byte);
            } else if !byte.is_ascii_whitespace() {
                self.write_outside_string(&mut out, byte);
            }
        }
        out
    }

    fn write_outside_string(&mut self, out: &mut Vec<u8>, byte: u8) {
        let closes = matches!(byte, b'}' | b']');
        self.depth = self.depth.saturating_sub(closes.into());
        if std::mem::take(&mut self.has_just_opened) != closes {
            self.break_line(out);
        }
        out.push(byte);
        match byte {
            b'{' | b'[' => (self.depth, self.has_just_opened) = (self.depth + 1, true),
            b',' => self.break_line(out),
            b':' => out.push(b' '),
            b'"' => self.is_in_string = true,
            _ => {}
        }
    }

    fn break_line(&self, out: &mut Vec<u8>) {
        out.push(b'\n');
        out.resize(out.len() + 2 * self.depth, b' ');
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_is_indented_wherever_its_chunks_are_cut() {
        let value = serde_json::json!({"a": [], "b": [{}, {"c\\": "\",{ ["}, 1.5], "d": null});
        let compact = format!("{value}\n");
        for size in 1..compact.len() {
            let mut indenter = Indenter::default();
            let chunks = compact.as_bytes().chunks(size);
            let indented = Vec::from_iter(chunks.flat_map(|chunk| indenter.indent(chunk)));
            assert_eq!(String::from_utf8(indented).unwrap(), format!("{value:#}"));
        }
    }
}
