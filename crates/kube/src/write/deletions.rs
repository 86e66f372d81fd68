//! Turns the deletion of a collection into that of each object in a list, which may come in pages.

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::Deserialize;
use serde_json::json;

use super::Write;
use crate::status::Status;

const FIRST_PAGE_OBJECTS: usize = 1000;

#[derive(Deserialize)]
struct List {
    metadata: ListMetadata,
    items: Option<Vec<Item>>,
}

#[derive(Deserialize)]
struct ListMetadata {
    #[serde(default, rename = "continue")]
    next: String,
}

#[derive(Deserialize)]
struct Item {
    metadata: Metadata,
}

#[derive(Deserialize)]
struct Metadata {
    name: String,
}

/// The objects that the deletion of a collection has listed so far.
pub struct Deletions {
    write: Write,
    /// Each is followed by a slash, which no name has.
    names: String,
    /// The token for the next page. It is empty before a list's first page, and after its last.
    next: String,
    /// How many more the client's `limit` allows.
    wanted: usize,
    page_objects: usize,
}

impl Deletions {
    /// Begins with none. The options of `write` are judged by the list that they are sent with.
    pub fn new(write: Write) -> Self {
        let option = |name: &str| {
            let value = options(&write).find_map(|it| it.strip_prefix(name));
            percent_decode_str(value.unwrap_or_default()).decode_utf8_lossy()
        };
        let limit = option("limit=").parse().ok().filter(|it| *it > 0);
        Self {
            names: String::new(),
            next: option("continue=").into(),
            wanted: limit.unwrap_or(usize::MAX),
            page_objects: FIRST_PAGE_OBJECTS,
            write,
        }
    }

    /// The query for the next page.
    pub fn page_query(&self) -> String {
        let is_selector = |it: &&str| !matches!(it.split('=').next(), Some("limit" | "continue"));
        let selectors = options(&self.write).filter(is_selector);
        format!(
            "{}limit={}&continue={}",
            String::from_iter(selectors.flat_map(|it| [it, "&"])),
            self.page_objects.min(self.wanted),
            utf8_percent_encode(&self.next, NON_ALPHANUMERIC)
        )
    }

    /// Call when a page was too large. Returns false if no smaller one can be asked for.
    pub fn shrink_pages(&mut self) -> bool {
        let refused = self.page_objects.min(self.wanted);
        self.page_objects = refused.div_ceil(8);
        refused > 1
    }

    /// Call when a page was far from too large.
    pub fn grow_pages(&mut self) {
        self.page_objects = self.page_objects.saturating_mul(2);
    }

    /// Adds the objects of a JSON `list`.
    pub fn add(&mut self, list: &[u8]) -> Result<(), Status> {
        let list: List = serde_json::from_slice(list)
            .map_err(|why| Status::new(500, "", format!("the list cannot be read: {why}")))?;
        for item in list.items.iter().flatten() {
            self.names.extend([&item.metadata.name, "/"]);
            self.wanted = self.wanted.saturating_sub(1);
        }
        self.next = list.metadata.next;
        Ok(())
    }

    /// Whether the list that was last added has left out none that the client means.
    pub fn is_complete(&self) -> bool {
        self.next.is_empty() || self.wanted == 0
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.names.len()
    }

    /// The deletion of each object.
    pub fn writes(&self) -> impl Iterator<Item = Write> {
        self.names.split_terminator('/').map(|name| Write {
            name: name.into(),
            list_query: None,
            ..self.write.clone()
        })
    }

    /// The JSON answer in the place of a list that is too large to keep.
    pub fn summary(&self) -> Vec<u8> {
        let collection = &self.write.collection;
        let mut status = json!({
            "kind": "Status",
            "apiVersion": "v1",
            "metadata": {},
            "status": "Success",
            "details": {"group": collection.group, "kind": collection.plural},
        });
        if !self.next.is_empty() {
            status["metadata"]["continue"] = self.next.as_str().into();
        }
        status.to_string().into_bytes()
    }
}

fn options(write: &Write) -> impl Iterator<Item = &str> {
    let query = write.list_query.as_deref().unwrap_or_default();
    query.split_terminator('&')
}
