//! Cuts kube-apiserver's lists and watches into objects as they arrive, in protobuf or in JSON.

use std::io::Write;

use anyhow::{Context, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use flate2::write::GzDecoder;
use http::Response;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use http_body::Body;
use http_body_util::BodyExt;
use prost::Message;
use prost::encoding::decode_varint;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::json::Json;
use crate::protobuf::{bytes, fields, text, unwrap_envelope};
use crate::showing::{Change, Replayed, Version};

pub const PROTOBUF: &str = "application/vnd.kubernetes.protobuf";
/// The tags of fields 1 and 2, when they hold messages.
const FIRST: u8 = 0x0a;
const SECOND: u8 = 0x12;

/// One event of a watch.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    Written(Version),
    /// The object's last version, under the revision of its deletion.
    Deleted(Version),
    Bookmark(i64),
    /// An error with this code, which ends the watch.
    Failure(u16),
}

/// The body of a list or a watch.
pub struct Wire<B> {
    body: B,
    is_protobuf: bool,
    gzip: Option<Box<GzDecoder<Vec<u8>>>>,
    unread: BytesMut,
    /// This much of `unread` is known to hold no line break.
    searched: usize,
    /// The oldest revision to watch from, if the watch's refusal has named it, and otherwise zero.
    pub oldest_accepted: i64,
    /// Whether [`Wire::replayed`] has come to the server's own end of the watch.
    pub has_ended_cleanly: bool,
}

/// One page of a list, whose objects may still be on their way.
pub struct Page<B> {
    pub revision: i64,
    /// The continue token. Empty on the last page.
    pub token: String,
    /// How many objects follow this page. Zero if kube-apiserver does not say.
    pub remaining: u64,
    items: Vec<Version>,
    /// The body, and how many bytes of objects it still holds.
    rest: Option<(Wire<B>, usize)>,
}

impl<B: Body<Data = Bytes, Error: Into<anyhow::Error>> + Unpin> Page<B> {
    /// All its objects. A page that is cut short is an error.
    pub async fn items(mut self) -> anyhow::Result<Vec<Version>> {
        if let Some((mut wire, mut left)) = self.rest {
            while left > 0 {
                self.items
                    .push(protobuf_version(wire.field(SECOND, &mut left).await?)?);
            }
            // A stream that is dropped before its end is reset, and kube-apiserver logs that.
            while wire.read_more().await? {}
        }
        Ok(self.items)
    }
}

/// The one number among a list's metadata in protobuf.
#[derive(Message)]
struct PageCount {
    #[prost(uint64, tag = "4")]
    remaining: u64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Head {
    metadata: Metadata,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Metadata {
    name: String,
    namespace: String,
    resource_version: String,
    r#continue: String,
    remaining_item_count: u64,
}

impl<B: Body<Data = Bytes, Error: Into<anyhow::Error>> + Unpin> Wire<B> {
    pub fn new(response: Response<B>) -> Self {
        let content_type = response.headers().get(CONTENT_TYPE);
        let is_gzip = (response.headers().get(CONTENT_ENCODING)).is_some_and(|it| it == "gzip");
        Self {
            gzip: is_gzip.then(|| Box::new(GzDecoder::new(Vec::new()))),
            is_protobuf: content_type
                .is_some_and(|it| it.as_bytes().starts_with(PROTOBUF.as_bytes())),
            body: response.into_body(),
            unread: BytesMut::new(),
            searched: 0,
            oldest_accepted: 0,
            has_ended_cleanly: false,
        }
    }

    /// Reads a list as far as its own metadata.
    pub async fn page(mut self) -> anyhow::Result<Page<B>> {
        if !self.is_protobuf {
            while self.read_more().await? {}
            let body = self.unread.freeze();
            let (metadata, items) = tokio::task::spawn_blocking(|| json_list(body)).await??;
            return Ok(Page {
                revision: metadata.resource_version.parse()?,
                token: metadata.r#continue,
                remaining: metadata.remaining_item_count,
                items,
                rest: None,
            });
        }
        ensure!(self.take(4).await? == "k8s\0", "a list has no envelope");
        let (_, kind, _) = self.field_head().await?;
        self.take(kind).await?;
        let (tag, mut left, _) = self.field_head().await?;
        ensure!(tag == SECOND, "a list's envelope is empty");
        let metadata = self.field(FIRST, &mut left).await?;
        Ok(Page {
            revision: text(&metadata, &[2]).parse()?,
            token: text(&metadata, &[3]),
            remaining: PageCount::decode(metadata)?.remaining,
            items: Vec::new(),
            rest: Some((self, left)),
        })
    }

    /// The next field of a message of which `left` bytes are unread. It must have this tag.
    async fn field(&mut self, tag: u8, left: &mut usize) -> anyhow::Result<Bytes> {
        let (found, length, head) = self.field_head().await?;
        ensure!(found == tag, "a list has an unknown field");
        *left = left.checked_sub(head + length).context("a list overruns")?;
        self.take(length).await
    }

    /// The next event, or none at the end. It can be cancelled without losing any.
    pub async fn event(&mut self) -> anyhow::Result<Option<Event>> {
        loop {
            if let Some(frame) = self.whole_frame() {
                let event = match self.is_protobuf {
                    true => protobuf_event(frame.clone())?,
                    false => json_event(frame.clone())?,
                };
                if event == Event::Failure(410) {
                    self.oldest_accepted = oldest_named_in(&frame).unwrap_or(0);
                }
                return Ok(Some(event));
            }
            if !self.read_more().await? {
                return Ok(None);
            }
        }
    }

    /// The same for a reader to whom all failures but "too old" are just the end.
    pub async fn replayed(&mut self) -> Option<Replayed> {
        let change = |version, is_deletion| {
            Replayed::Change(Change {
                version,
                is_deletion,
            })
        };
        let event = self.event().await.ok()?;
        self.has_ended_cleanly = event.is_none();
        match event? {
            Event::Written(version) => Some(change(version, false)),
            Event::Deleted(version) => Some(change(version, true)),
            Event::Bookmark(revision) => Some(Replayed::Through(revision)),
            Event::Failure(code) => (code == 410).then_some(Replayed::TooOld),
        }
    }

    fn whole_frame(&mut self) -> Option<Bytes> {
        let length = if self.is_protobuf {
            let length = u32::from_be_bytes(*self.unread.first_chunk()?) as usize;
            (self.unread.len() >= 4 + length).then(|| self.unread.advance(4))?;
            length
        } else {
            let from = std::mem::replace(&mut self.searched, self.unread.len());
            from + memchr::memchr(b'\n', &self.unread[from..])? + 1
        };
        self.searched = 0;
        Some(self.unread.split_to(length).freeze())
    }

    /// A field's tag, the length of its contents, and the length of these two.
    async fn field_head(&mut self) -> anyhow::Result<(u8, usize, usize)> {
        let is_whole = |head: &[u8]| head.iter().skip(1).any(|byte| *byte < 0x80);
        while !is_whole(&self.unread) {
            ensure!(self.read_more().await?, "a list is cut short");
        }
        let before = self.unread.len();
        let (tag, length) = (self.unread.get_u8(), decode_varint(&mut self.unread)?);
        Ok((tag, length.try_into()?, before - self.unread.len()))
    }

    async fn take(&mut self, length: usize) -> anyhow::Result<Bytes> {
        while self.unread.len() < length {
            ensure!(self.read_more().await?, "a list is cut short");
        }
        Ok(self.unread.split_to(length).freeze())
    }

    /// Returns false at the end of the body.
    async fn read_more(&mut self) -> anyhow::Result<bool> {
        let Some(frame) = self.body.frame().await else {
            let Some(gzip) = self.gzip.take() else {
                return Ok(false);
            };
            // This checks the sum.
            self.unread.extend_from_slice(&gzip.finish()?);
            return Ok(true);
        };
        let data = frame.map_err(Into::into)?.into_data().unwrap_or_default();
        if let Some(gzip) = &mut self.gzip {
            gzip.write_all(&data)?;
            gzip.flush()?;
            self.unread.extend_from_slice(gzip.get_ref());
            gzip.get_mut().clear();
        } else {
            self.unread.extend_from_slice(&data);
        }
        Ok(true)
    }
}

/// The 7 of "too old resource version: 5 (7)".
fn oldest_named_in(refusal: &[u8]) -> Option<i64> {
    let text = String::from_utf8_lossy(refusal);
    let (_, numbers) = text.split_once("too old resource version: ")?;
    let oldest = numbers.split(['(', ')']).nth(1)?.parse().ok()?;
    (0..i64::MAX / 2).contains(&oldest).then_some(oldest)
}

fn version(metadata: Metadata, object: Bytes) -> anyhow::Result<Version> {
    let revision = metadata.resource_version.parse();
    Ok(Version {
        namespace: metadata.namespace,
        name: metadata.name.into_bytes(),
        revision: revision.context("an object has no revision")?,
        object,
    })
}

fn protobuf_version(object: Bytes) -> anyhow::Result<Version> {
    let metadata = Metadata {
        namespace: text(&object, &[1, 3]),
        resource_version: text(&object, &[1, 6]),
        ..Metadata::default()
    };
    Ok(Version {
        name: bytes(&object, &[1, 1]).to_vec(),
        ..version(metadata, object)?
    })
}

fn json_list(body: Bytes) -> anyhow::Result<(Metadata, Vec<Version>)> {
    let (mut metadata, mut items) = (None, Vec::new());
    Json(&body).object(|json, name| match name {
        "metadata" => json.value().map(|(found, _)| metadata = found),
        "items" => json.array(|json| {
            let (Head { metadata }, object) = json.value()?;
            items.push(version(metadata, body.slice_ref(object))?);
            Ok(())
        }),
        _ => json.value::<IgnoredAny>().map(drop),
    })?;
    Ok((metadata.context("a list has no metadata")?, items))
}

/// One event without its framing, in either encoding.
pub fn parse_event(event: Bytes) -> anyhow::Result<Event> {
    match event.first() {
        Some(&FIRST) => protobuf_event(event),
        _ => json_event(event),
    }
}

fn protobuf_event(frame: Bytes) -> anyhow::Result<Event> {
    let object = fields(&frame, 2).flat_map(|raw| fields(raw, 1)).next();
    let object = object.and_then(unwrap_envelope);
    let object = frame.slice_ref(object.context("an event has no object")?);
    match text(&frame, &[1]).as_str() {
        "ERROR" => Ok(Event::Failure(
            prost::Message::decode(object).map(Failure::code)?,
        )),
        kind => event(kind, protobuf_version(object)?),
    }
}

fn json_event(line: Bytes) -> anyhow::Result<Event> {
    let (mut kind, mut found) = (String::new(), None);
    Json(&line).object(|json, name| match name {
        "type" => json.value().map(|(found, _)| kind = found),
        "object" => json.value().map(|object| found = Some(object)),
        _ => json.value::<IgnoredAny>().map(drop),
    })?;
    let (Head { metadata }, object) = found.context("an event has no object")?;
    match kind.as_str() {
        "ERROR" => Ok(Event::Failure(
            serde_json::from_slice(object).map(Failure::code)?,
        )),
        kind => event(kind, version(metadata, line.slice_ref(object))?),
    }
}

fn event(kind: &str, version: Version) -> anyhow::Result<Event> {
    Ok(match kind {
        "ADDED" | "MODIFIED" => Event::Written(version),
        "DELETED" => Event::Deleted(version),
        "BOOKMARK" => Event::Bookmark(version.revision),
        other => bail!("an event is of the unknown type {other:?}"),
    })
}

/// The part of a `Status` that matters here.
#[derive(Deserialize, prost::Message)]
struct Failure {
    #[prost(int32, tag = "6")]
    code: i32,
}

impl Failure {
    fn code(self) -> u16 {
        self.code as u16
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;
    use crate::protobuf::{envelope, nest};

    fn trickle(content_type: &str, body: &[u8]) -> Wire<axum::body::Body> {
        Wire::new(trickling(content_type, body))
    }

    /// A body that arrives one byte at a time.
    fn trickling(content_type: &str, body: &[u8]) -> Response<axum::body::Body> {
        let bytes = Vec::from_iter(body.iter().map(|byte| Ok::<_, Infallible>(vec![*byte])));
        let body = axum::body::Body::from_stream(futures::stream::iter(bytes));
        let response = Response::builder().header(CONTENT_TYPE, content_type);
        response.body(body).unwrap()
    }

    async fn read_list(
        content_type: &str,
        body: &[u8],
    ) -> anyhow::Result<(i64, String, Vec<Version>)> {
        let page = trickle(content_type, body).page().await?;
        Ok((page.revision, page.token.clone(), page.items().await?))
    }

    fn pod(name: &str, revision: i64) -> Version {
        let metadata = [
            nest(&[1], name),
            nest(&[3], "a"),
            nest(&[6], revision.to_string()),
        ];
        Version {
            namespace: "a".into(),
            name: name.into(),
            revision,
            object: [nest(&[1], metadata.concat()), nest(&[2], [7; 200])]
                .concat()
                .into(),
        }
    }

    #[tokio::test]
    async fn a_protobuf_list_is_read_whole_or_not_at_all() {
        let items = vec![pod("p", 5), pod("q", 7)];
        let list = [
            nest(&[1], [nest(&[2], "9"), nest(&[3], "next")].concat()),
            nest(&[2], &items[0].object),
            nest(&[2], &items[1].object),
        ];
        let body = [
            b"k8s\0".to_vec(),
            nest(&[1, 2], "PodList"),
            nest(&[2], list.concat()),
        ]
        .concat();
        let read = read_list(PROTOBUF, &body).await.unwrap();
        assert_eq!(read, (9, "next".into(), items.clone()));
        for length in 0..body.len() {
            assert!(read_list(PROTOBUF, &body[..length]).await.is_err());
        }

        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(&body).unwrap();
        let compressed = encoder.finish().unwrap();
        let inflate = async |body| {
            let mut response = trickling(PROTOBUF, body);
            (response.headers_mut()).insert(CONTENT_ENCODING, "gzip".try_into()?);
            Wire::new(response).page().await?.items().await
        };
        assert_eq!(inflate(&compressed).await.unwrap(), items);
        for length in 0..compressed.len() {
            assert!(inflate(&compressed[..length]).await.is_err());
        }
    }

    #[tokio::test]
    async fn a_protobuf_watch_gives_only_whole_events() {
        let frame = |kind: &str, object: &[u8]| {
            let event = [
                nest(&[1], kind),
                nest(&[2, 1], envelope(&[object.to_vec()])),
            ]
            .concat();
            [(event.len() as u32).to_be_bytes().to_vec(), event].concat()
        };
        let deleted = frame("DELETED", &pod("p", 6).object);
        let body = [
            &deleted[..],
            &frame("ERROR", &[0x30, 0x9a, 0x03]),
            &deleted[..50],
        ]
        .concat();
        let mut watch = trickle("application/vnd.kubernetes.protobuf;stream=watch", &body);
        for expected in [
            Some(Event::Deleted(pod("p", 6))),
            Some(Event::Failure(410)),
            None,
        ] {
            assert_eq!(watch.event().await.unwrap(), expected);
        }
    }

    #[tokio::test]
    async fn json_is_kept_byte_for_byte_however_deep_it_is_and_whatever_its_keys() {
        let spec =
            "[".repeat(9000) + r#"{"$serde_json::private::RawValue":"x"}"# + &"]".repeat(9000);
        let object =
            format!(r#"{{"metadata":{{"name":"w","resourceVersion":"3"}},"spec":{spec}}}"#);
        let list = format!(r#"{{"items":[{object}],"metadata":{{"resourceVersion":"4"}}}}"#);
        let (revision, _, mut items) = read_list("application/json", list.as_bytes())
            .await
            .unwrap();
        assert_eq!((revision, &items[0].object[..]), (4, object.as_bytes()));
        let line = format!("{{\"type\":\"ADDED\",\"object\":{object}}}\n");
        let mut watch = trickle("application/json", line.as_bytes());
        assert_eq!(
            watch.event().await.unwrap(),
            items.pop().map(Event::Written)
        );
    }
}
