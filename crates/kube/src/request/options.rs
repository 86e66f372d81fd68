//! The query string: which options exist, which go together, and what they mean together.

use std::borrow::Cow;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use tidemark_history::{KeyRange, Revision};

use super::{Freshness, Verb, WatchStart};
use crate::catalog::Catalog;
use crate::status::Status;
use crate::token::Continue;

const MATCH: &str = "resourceVersionMatch";
const SEND_INITIAL_EVENTS: &str = "sendInitialEvents";

const KNOWN: [&str; 14] = [
    "allowWatchBookmarks",
    "continue",
    "fieldSelector",
    "includeObject",
    "labelSelector",
    "limit",
    // Asks only for white space, so compact JSON is the same answer.
    "pretty",
    "resourceVersion",
    MATCH,
    SEND_INITIAL_EVENTS,
    "shardSelector",
    "timeout",
    "timeoutSeconds",
    "watch",
];

/// Longer timeouts are cut to this, so that adding one to a clock cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// The value of each of [`KNOWN`] that was given.
pub(super) struct Options<'a>([Option<Cow<'a, str>>; KNOWN.len()]);

/// Inlined, so that it costs nothing for a name that is a constant.
#[inline(always)]
fn place_of(name: &str) -> Option<usize> {
    KNOWN.iter().position(|known| *known == name)
}

/// A name or a value of a query. Most need no decoding, which is quick to see.
pub(super) fn unescaped(text: &str) -> Cow<'_, str> {
    if memchr::memchr2(b'%', b'+', text.as_bytes()).is_none() {
        return text.into();
    }
    let mut bytes = Vec::with_capacity(text.len());
    for (nth, word) in text.split('+').enumerate() {
        bytes.extend((nth > 0).then_some(b' '));
        bytes.extend(percent_decode_str(word));
    }
    String::from_utf8(bytes)
        .unwrap_or_else(|bad| String::from_utf8_lossy(bad.as_bytes()).into())
        .into()
}

/// The value of the option `timeout`.
pub(super) fn parse_timeout(text: &str) -> Result<Option<Duration>, Status> {
    let invalid = || format!("invalid timeout {text:?}: it must be a duration such as 5m30s");
    let parse = || go_duration(text).ok_or_else(|| Status::bad_request(invalid()));
    (!text.is_empty()).then(parse).transpose()
}

impl<'a> Options<'a> {
    pub fn parse(query: &'a str) -> Result<Self, Status> {
        let mut options = Self(Default::default());
        for pair in query.split('&').filter(|pair| !pair.is_empty()) {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            let Some(place) = place_of(name).or_else(|| place_of(&unescaped(name))) else {
                return Err(Status::bad_request(format!(
                    "the option {:?} is not supported",
                    unescaped(name)
                )));
            };
            let value = unescaped(value);
            match &options.0[place] {
                Some(earlier) if *earlier != value => {
                    return Err(Status::bad_request(format!(
                        "the option {:?} is given twice",
                        KNOWN[place]
                    )));
                }
                _ => options.0[place] = Some(value),
            }
        }
        Ok(options)
    }

    #[inline(always)]
    fn find(&self, name: &str) -> Option<&str> {
        self.0[place_of(name)?].as_deref()
    }

    /// An option's text; empty if it is absent.
    #[inline(always)]
    pub fn get(&self, name: &str) -> &str {
        self.find(name).unwrap_or_default()
    }

    /// As in Kubernetes, every value but `0` and `false` is true, the empty one included.
    pub fn flag(&self, name: &str) -> Option<bool> {
        self.find(name)
            .map(|value| value != "0" && !value.eq_ignore_ascii_case("false"))
    }

    fn number(&self, name: &str) -> Result<Option<i64>, Status> {
        match self.get(name) {
            "" => Ok(None),
            text => match text.parse() {
                Ok(number) if text.bytes().all(|byte| byte.is_ascii_digit()) => Ok(Some(number)),
                _ => Err(Status::bad_request(format!(
                    "invalid {name} {text:?}: it must be a whole number from 0 to {}",
                    i64::MAX
                ))),
            },
        }
    }

    fn revision(&self) -> Result<Option<i64>, Status> {
        self.number("resourceVersion")
    }

    /// `timeoutSeconds`, or else the `timeout` that client-go adds to requests. 0 means none.
    pub fn timeout(&self) -> Result<Option<Duration>, Status> {
        let seconds = self
            .number("timeoutSeconds")?
            .map(|seconds| Duration::from_secs(seconds.unsigned_abs()));
        let duration = parse_timeout(self.get("timeout"))?;
        let timeout = seconds
            .into_iter()
            .chain(duration)
            .find(|timeout| !timeout.is_zero());
        Ok(timeout.map(|timeout| timeout.min(MAX_TIMEOUT)))
    }

    pub fn get_one(&self) -> Result<Verb, Status> {
        let for_collections = [
            "labelSelector",
            "fieldSelector",
            "shardSelector",
            "continue",
            MATCH,
            SEND_INITIAL_EVENTS,
        ];
        if let Some(name) = for_collections
            .iter()
            .find(|name| !self.get(name).is_empty())
        {
            return Err(Status::bad_request(format!(
                "the option {name:?} is not supported on a single object"
            )));
        }
        self.number("limit")?;
        Ok(Verb::Get(at_least(self.revision()?)))
    }

    /// For a later page, also moves the start of `keys` past the earlier ones.
    pub fn list(&self, catalog: &Catalog, keys: &mut KeyRange) -> Result<Verb, Status> {
        let (matching, token) = (self.get(MATCH), self.get("continue"));
        let revision = self.revision()?;
        let limit = self
            .number("limit")?
            .filter(|&limit| limit > 0)
            .map(i64::unsigned_abs);
        let forbid = |problem| Err(Status::invalid_option(MATCH, problem));
        let freshness = match (matching, revision) {
            ("", Some(revision @ 1..)) if limit.is_some() => Freshness::Exact(Revision(revision)),
            ("", _) => at_least(revision),
            (_, None) => {
                return forbid(
                    "resourceVersionMatch is forbidden unless resourceVersion is provided",
                );
            }
            _ if !token.is_empty() => {
                return forbid("resourceVersionMatch is forbidden when continue is provided");
            }
            ("Exact", Some(0)) => {
                return forbid(
                    "resourceVersionMatch \"exact\" is forbidden for resourceVersion \"0\"",
                );
            }
            ("Exact", Some(revision)) => Freshness::Exact(Revision(revision)),
            ("NotOlderThan", _) => at_least(revision),
            _ => {
                return forbid(&format!(
                    "{matching:?} is neither \"Exact\" nor \"NotOlderThan\""
                ));
            }
        };
        if self.flag(SEND_INITIAL_EVENTS).is_some() {
            return Err(Status::invalid_option(
                SEND_INITIAL_EVENTS,
                "sendInitialEvents is forbidden for list",
            ));
        }
        if token.is_empty() {
            // Informers start with revision 0 and a limit of 500, and count on kube-apiserver
            // sending everything at once. Hundreds of pages could outlast their snapshot.
            let limit = limit.filter(|_| freshness != Freshness::Any);
            return Ok(Verb::List {
                freshness,
                limit,
                identity: None,
            });
        }

        if revision.is_some_and(|revision| revision != 0) {
            return Err(Status::bad_request(
                "specifying resource version is not allowed when using continue",
            ));
        }
        let token = Continue::decode(token)?;
        if !keys.contains(&token.next_key) && keys.end.as_deref() != Some(&token.next_key) {
            return Err(match catalog.collection_of(&token.next_key) {
                Some(_) => {
                    Status::bad_request("invalid continue token: it belongs to another list")
                }
                None => Status::expired(
                    crate::Expiry::Redefined,
                    "the continue token was issued while the collection lay under another prefix; start a new list without it",
                ),
            });
        }
        keys.start = token.next_key.into();
        Ok(Verb::List {
            freshness: Freshness::Exact(token.revision),
            limit,
            identity: Some(token.identity),
        })
    }

    pub fn watch(&self) -> Result<Verb, Status> {
        let initial_events = self.flag(SEND_INITIAL_EVENTS);
        let forbid = |problem| Err(Status::invalid_option(MATCH, problem));
        match (initial_events, self.get(MATCH)) {
            (None, "") | (Some(_), "NotOlderThan") => {}
            (None, _) => {
                return forbid(
                    "resourceVersionMatch is forbidden for watch unless sendInitialEvents is provided",
                );
            }
            (Some(_), _) => {
                return forbid(
                    "sendInitialEvents requires setting resourceVersionMatch to NotOlderThan",
                );
            }
        }
        if !self.get("continue").is_empty() {
            return Err(Status::invalid_option(
                "continue",
                "continue is forbidden for watch",
            ));
        }
        // A watch has no pages, but clients reuse the options of their list.
        self.number("limit")?;

        let bookmarks = self.flag("allowWatchBookmarks") == Some(true);
        let start = match (initial_events, self.revision()?.unwrap_or(0)) {
            // Without its closing bookmark a client could not tell that it has the whole state.
            (Some(true), not_older_than) => WatchStart::State {
                not_older_than: Revision(not_older_than),
                end_bookmark: true,
            },
            (None, 0) => WatchStart::State {
                not_older_than: Revision(0),
                end_bookmark: bookmarks,
            },
            (Some(false), 0) => WatchStart::Now,
            (_, revision) => WatchStart::After(Revision(revision)),
        };
        Ok(Verb::Watch { start, bookmarks })
    }
}

/// A duration as Go writes it, cut to [`MAX_TIMEOUT`]. `humantime` panics on some huge ones.
fn go_duration(mut text: &str) -> Option<Duration> {
    if text == "0" {
        return Some(Duration::ZERO);
    }
    let is_numeric = |c: char| c.is_ascii_digit() || c == '.';
    let mut seconds = 0.0;
    while !text.is_empty() {
        let (number, rest) = text.split_at(text.find(|c| !is_numeric(c))?);
        let (unit, rest) = rest.split_at(rest.find(is_numeric).unwrap_or(rest.len()));
        let unit_seconds = match unit {
            "ns" => 1e-9,
            "us" | "µs" => 1e-6,
            "ms" => 1e-3,
            "s" => 1.0,
            "m" => 60.0,
            "h" => 3600.0,
            _ => return None,
        };
        seconds += number.parse::<f64>().ok()? * unit_seconds;
        text = rest;
    }
    Duration::try_from_secs_f64(seconds.min(MAX_TIMEOUT.as_secs_f64())).ok()
}

fn at_least(revision: Option<i64>) -> Freshness {
    match revision {
        None => Freshness::Consistent,
        Some(0) => Freshness::Any,
        Some(revision) => Freshness::NotOlderThan(Revision(revision)),
    }
}
