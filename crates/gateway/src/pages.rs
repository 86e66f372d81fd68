//! Lets kube-apiserver go on with a list whose earlier pages came from memory.
//!
//! It would call our continue token invalid, so the token is put into its own form. That form is
//! not promised, but has not changed since lists first had pages.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use http::request::Parts;
use serde_json::{Value, json};

use crate::attributes::Attributes;
use crate::memory::OwnToken;

/// The revision in a continue token of kube-apiserver's.
pub fn revision_in_their_token(token: &str) -> Option<i64> {
    let token = URL_SAFE_NO_PAD.decode(token).ok()?;
    serde_json::from_slice::<Value>(&token).ok()?["rv"].as_i64()
}

/// kube-apiserver's token for the rest of a list at `revision`, from the key `start` on.
pub fn their_token(revision: i64, start: &str) -> String {
    let token = json!({"v": "meta.k8s.io/v1", "rv": revision, "start": start});
    URL_SAFE_NO_PAD.encode(token.to_string())
}

/// `request` with kube-apiserver's form of `token`, if that is a place in the list that `read` asks
/// for. The keys of its kind start with `prefix`.
pub fn with_their_token(
    request: &Parts,
    read: &Attributes,
    prefix: &str,
    token: &OwnToken,
) -> Option<Parts> {
    // Its tokens are relative to the namespace. Only some releases count one that a selector names.
    let scope = match read.namespace.as_str() {
        "" if read.selects_on("metadata.namespace") => return None,
        "" => prefix.to_owned(),
        namespace => format!("{prefix}{namespace}/"),
    };
    let start = token.next_key.as_ref()?.strip_prefix(&scope)?;
    let options = form_urlencoded::parse(request.uri.query()?.as_bytes());
    let query = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(options.filter(|(name, _)| name != "continue"))
        .append_pair("continue", &their_token(token.revision, start))
        .finish();
    let mut request = request.clone();
    request.uri = format!("{}?{query}", request.uri.path()).parse().ok()?;
    Some(request)
}
