//! `tidemark put`, `get`, `delete` and `watch`: enough of an etcd client to try things out.

use std::io::{Read, Write, stdout};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use clap::builder::NonEmptyStringValueParser;
use futures::{StreamExt, stream};
use tidemark_history::KeyRange;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{
    DeleteRangeRequest, PutRequest, RangeRequest, ResponseHeader, WatchCreateRequest, WatchRequest,
};
use tidemark_proto::mvccpb::event::EventType;
use tonic::transport::Channel;

use crate::config::REQUEST;
use crate::endpoints::{Endpoints, explain};
use crate::objects::{Done, Objects};
use crate::pages::{PAGE_KEYS, Pages};

/// As a range's start this is the lowest key, and as its end it means "no end".
pub const EVERYTHING: Bytes = Bytes::from_static(b"\0");

#[derive(clap::Args)]
pub struct Put {
    /// The key to write
    #[arg(id = "name", value_name = "KEY", value_parser = NonEmptyStringValueParser::new())]
    key: String,
    /// Its value [default: standard input]
    value: Option<String>,
    /// Store an object as it is, whatever its schema, resourceVersion or uid say. A damaged value is still refused
    // It stores the exact bytes. It is off because a mistyped field would reach controllers unchecked. Turn it
    // on to put back a saved value, or one that the schema refuses. See journal/schemas.md.
    #[arg(long, help_heading = REQUEST)]
    force: bool,
    #[command(flatten)]
    cluster: Endpoints,
}

#[derive(clap::Args)]
pub struct Get {
    #[command(flatten)]
    keys: Keys,
    /// Print the keys without their values
    #[arg(long, help_heading = REQUEST)]
    keys_only: bool,
    /// Read as of this past revision
    #[arg(long, alias = "rev", help_heading = REQUEST, value_parser = clap::value_parser!(i64).range(1..))]
    revision: Option<i64>,
    #[command(flatten)]
    cluster: Endpoints,
}

#[derive(clap::Args)]
pub struct Delete {
    #[command(flatten)]
    keys: Keys,
    /// Delete objects at once, even if they have finalizers
    // It frees an object whose controller is gone. It is off because a controller would miss its cleanup.
    // Turn it on once nothing will remove the finalizers. See journal/schemas.md.
    #[arg(long, help_heading = REQUEST)]
    force: bool,
    #[command(flatten)]
    cluster: Endpoints,
}

#[derive(clap::Args)]
pub struct Watch {
    #[command(flatten)]
    keys: Keys,
    /// Start with the changes of this revision [default: the next one]
    #[arg(long, alias = "rev", help_heading = REQUEST, value_parser = clap::value_parser!(i64).range(1..))]
    revision: Option<i64>,
    #[command(flatten)]
    cluster: Endpoints,
}

#[derive(clap::Args)]
struct Keys {
    /// The key, or with --prefix the start of the keys
    #[arg(id = "name", value_name = "KEY")]
    key: String,
    /// Take every key that starts with KEY
    #[arg(long, help_heading = REQUEST)]
    prefix: bool,
}

impl Keys {
    /// etcd's `key` and `range_end`.
    fn range(&self) -> anyhow::Result<(Bytes, Bytes)> {
        if self.key.is_empty() {
            ensure!(self.prefix, "KEY is empty: add --prefix to take every key");
            return Ok((EVERYTHING, EVERYTHING));
        }
        let mut end = if self.prefix {
            self.key.clone().into_bytes()
        } else {
            Vec::new()
        };
        // UTF-8 holds no 0xff, so the last byte cannot overflow.
        if let Some(last) = end.last_mut() {
            *last += 1;
        }
        Ok((self.key.clone().into(), end.into()))
    }
}

async fn kv(cluster: Endpoints) -> anyhow::Result<KvClient<Channel>> {
    Ok(KvClient::new(cluster.locate()?.connect().await?).max_decoding_message_size(usize::MAX))
}

pub fn revision_of(header: Option<ResponseHeader>) -> anyhow::Result<i64> {
    Ok(header.context("the answer has no header")?.revision)
}

/// Prints the parts that are not empty as one line.
fn print(parts: &[&[u8]]) -> std::io::Result<()> {
    let parts: Vec<_> = parts
        .iter()
        .copied()
        .filter(|part| !part.is_empty())
        .collect();
    let mut line = parts.join(&b' ');
    if !line.ends_with(b"\n") {
        line.push(b'\n');
    }
    stdout().write_all(&line)
}

pub async fn put(options: Put) -> anyhow::Result<()> {
    let mut value = Vec::new();
    match options.value {
        Some(given) => value = given.into_bytes(),
        None => drop(std::io::stdin().read_to_end(&mut value)?),
    }
    let mut client = kv(options.cluster).await?;
    let keys = KeyRange::key(options.key.as_bytes());
    let done = match Objects::among(client.clone(), keys, options.force).await? {
        Some(mut object) => object.put(&value).await?,
        None => {
            let request = PutRequest {
                key: options.key.into(),
                value: value.into(),
                ..Default::default()
            };
            let response = client.put(request).await.map_err(explain)?;
            Done::Put(revision_of(response.into_inner().header)?)
        }
    };
    if let Done::Deleted { .. } = done {
        write!(
            stdout(),
            "it was marked for deletion, and has no finalizer left: "
        )?;
    }
    report(done)
}

fn report(done: Done) -> anyhow::Result<()> {
    let (outcome, revision) = match done {
        Done::Put(revision) => ("written".into(), revision),
        Done::Marked(revision) => (
            "it has finalizers, so it was only marked for deletion".into(),
            revision,
        ),
        Done::Deleted { keys, revision } => (format!("deleted {keys}"), revision),
    };
    Ok(writeln!(stdout(), "{outcome} at revision {revision}")?)
}

pub async fn get(options: Get) -> anyhow::Result<()> {
    let client = &kv(options.cluster).await?;
    let (key, range_end) = options.keys.range()?;
    let mut pages = Pages::at_one_revision(RangeRequest {
        key,
        range_end,
        revision: options.revision.unwrap_or(0),
        limit: PAGE_KEYS,
        keys_only: options.keys_only,
        ..Default::default()
    });
    let read = |request: RangeRequest| async move {
        let answer = client.clone().range(request).await;
        Ok(answer.map_err(explain)?.into_inner())
    };
    while let Some(page) = pages.next(read).await? {
        ensure!(
            options.keys.prefix || !page.kvs.is_empty(),
            "{} does not exist",
            options.keys.key
        );
        for pair in &page.kvs {
            let shows_key = options.keys.prefix || options.keys_only;
            print(&[if shows_key { &pair.key } else { b"" }, &pair.value])?;
        }
    }
    Ok(())
}

pub async fn delete(options: Delete) -> anyhow::Result<()> {
    // An unset variable in a script must not delete everything.
    ensure!(!options.keys.key.is_empty(), "KEY is empty");
    let (key, range_end) = options.keys.range()?;
    let mut client = kv(options.cluster).await?;
    let keys = KeyRange::from_etcd(&key, &range_end);
    if !options.force
        && let Some(mut objects) = Objects::among(client.clone(), keys, false).await?
    {
        return report(match options.keys.prefix {
            true => objects.delete_all().await?,
            false => objects.delete().await?,
        });
    }
    let request = DeleteRangeRequest {
        key,
        range_end,
        prev_kv: false,
    };
    let response = client
        .delete_range(request)
        .await
        .map_err(explain)?
        .into_inner();
    report(Done::Deleted {
        keys: response.deleted,
        revision: revision_of(response.header)?,
    })
}

pub async fn watch(options: Watch) -> anyhow::Result<()> {
    let channel = options.cluster.locate()?.connect().await?;
    let (key, range_end) = options.keys.range()?;
    let mut next = options.revision.unwrap_or(0);
    let create = WatchCreateRequest {
        key,
        range_end,
        start_revision: next,
        ..Default::default()
    };
    let request = WatchRequest {
        request_union: Some(RequestUnion::CreateRequest(create)),
    };
    let mut client = WatchClient::new(channel).max_decoding_message_size(usize::MAX);
    let mut responses = client
        .watch(stream::iter([request]).chain(stream::pending()))
        .await
        .map_err(explain)?
        .into_inner();
    loop {
        let message = responses
            .message()
            .await
            .map_err(explain)
            .and_then(|message| message.context("the server closed it"));
        let response = message
            .with_context(|| format!("the watch ended (continue it with --revision {next})"))?;
        match response.compact_revision {
            _ if !response.canceled => {}
            0 => bail!("the watch was cancelled: {}", response.cancel_reason),
            oldest => bail!("revision {next} is too old: the history starts at {oldest}"),
        }
        if next == 0 {
            next = revision_of(response.header)? + 1;
        }
        for event in response.events {
            let verb: &[u8] = if event.r#type() == EventType::Delete {
                b"DELETE"
            } else {
                b"PUT"
            };
            let pair = event.kv.context("an event has no key")?;
            print(&[
                pair.mod_revision.to_string().as_bytes(),
                verb,
                &pair.key,
                &pair.value,
            ])?;
            next = pair.mod_revision + 1;
        }
    }
}
