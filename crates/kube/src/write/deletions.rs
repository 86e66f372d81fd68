//! Turns the deletion of a collection into that of each object in a list.

use serde::Deserialize;

use super::Write;
use crate::status::Status;

#[derive(Deserialize)]
struct List {
    items: Vec<Item>,
}

#[derive(Deserialize)]
struct Item {
    metadata: Metadata,
}

#[derive(Deserialize)]
struct Metadata {
    name: String,
}

impl Write {
    /// The deletion of each object in the JSON `list`, which is the answer to [`Self::list_query`].
    pub fn deletions_of(self, list: &[u8]) -> Result<impl Iterator<Item = Self> + use<>, Status> {
        let list: List = serde_json::from_slice(list)
            .map_err(|why| Status::new(500, "", format!("the list cannot be read: {why}")))?;
        Ok(list.items.into_iter().map(move |it| Self {
            name: it.metadata.name,
            list_query: None,
            ..self.clone()
        }))
    }
}
