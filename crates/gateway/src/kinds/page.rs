//! One page of a list in protobuf or JSON, reduced to what a comparison needs.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use serde_json::Value;

use super::{elements, string};
use crate::apiservers::Answer;
use crate::protobuf::{fields, text, unwrap_envelope};

/// Keyed at random, so that nobody can make up two objects with one digest.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

pub struct Page {
    pub revision: i64,
    /// The continue token. Empty on the last page.
    token: String,
    pub items: Vec<Item>,
}

pub struct Item {
    /// `NAMESPACE/NAME`, or `NAME`.
    pub name: String,
    /// Of the bytes in protobuf, and of the value in JSON, whatever the order of its members.
    pub digest: u64,
}

impl Page {
    /// A page is megabytes, so it is read away from the threads that serve.
    pub async fn read(answer: Answer) -> anyhow::Result<Self> {
        let read = move || match unwrap_envelope(&answer.body) {
            Some(list) => Self::from_protobuf(list),
            None => Self::from_json(&answer.json()?),
        };
        tokio::task::spawn_blocking(read).await?
    }

    /// A list's field 1 is its metadata and 2 its items. An item's field 1 is its own metadata.
    fn from_protobuf(list: &[u8]) -> anyhow::Result<Self> {
        let item = |item| Item {
            name: qualified(text(item, &[1, 3]), text(item, &[1, 1])),
            digest: HASHER.hash_one(item),
        };
        Ok(Self {
            revision: text(list, &[1, 2]).parse()?,
            token: text(list, &[1, 3]),
            items: fields(list, 2).map(item).collect(),
        })
    }

    fn from_json(list: &Value) -> anyhow::Result<Self> {
        let item = |item: &Value| {
            // A cluster that stores JSON stores each item's type, which its lists leave out.
            let mut members = Vec::from_iter(item.as_object().into_iter().flatten());
            members.retain(|(name, _)| *name != "kind" && *name != "apiVersion");
            members.sort_by_key(|(name, _)| *name);
            let metadata = &item["metadata"];
            Item {
                name: qualified(string(&metadata["namespace"]), string(&metadata["name"])),
                digest: HASHER.hash_one(members),
            }
        };
        Ok(Self {
            revision: string(&list["metadata"]["resourceVersion"]).parse()?,
            token: string(&list["metadata"]["continue"]),
            items: elements(&list["items"]).map(item).collect(),
        })
    }

    /// The path of the next page of `list`, if there is one.
    pub fn next_path(&self, list: &str) -> Option<String> {
        let token: String = form_urlencoded::byte_serialize(self.token.as_bytes()).collect();
        (!token.is_empty()).then(|| format!("{list}&continue={token}"))
    }
}

fn qualified(namespace: String, name: String) -> String {
    match namespace.is_empty() {
        true => name,
        false => format!("{namespace}/{name}"),
    }
}
