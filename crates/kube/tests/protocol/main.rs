//! The protocol as a client sees it, with no server around it.

mod built_in_kinds;
mod catalog;
mod damage;
mod declared_names;
mod fields;
mod jobs;
mod json_model;
mod object_model;
mod objects;
mod outlines;
mod protobuf;
mod protobuf_model;
mod records;
mod requests;
mod responses;
mod schemas;
mod selector_model;
mod selectors;
mod shards;
mod spellings;
mod stored_versions;
mod tables;
mod unnamed_values;
mod writes;

use std::sync::{Arc, LazyLock};

use serde_json::Value;
use tidemark_history::{Revision, ValueRef};
use tidemark_kube::{Catalog, Collection, Read, Request, Status, Stored, decode};

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| Catalog::new("/registry/", "").unwrap());

const POD_KEY: &[u8] = b"/registry/pods/shop/web";

fn pods() -> &'static Arc<Collection> {
    CATALOG.collection_of(POD_KEY).unwrap()
}

fn request(catalog: &Catalog, target: &str, accept: &str) -> Result<Request, Status> {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    Request::parse(catalog, "GET", path, query, accept)
}

fn read_from(catalog: &Catalog, target: &str, accept: &str) -> Read {
    match request(catalog, target, accept) {
        Ok(Request::Read(read)) => read,
        other => panic!("{target} gave {other:?}"),
    }
}

fn read(target: &str) -> Read {
    read_from(&CATALOG, target, "")
}

/// The answer to the get `read` when `value` is stored at revision 7.
fn get(read: &Read, value: &[u8], now: i64) -> Result<Value, Status> {
    let decoded = &decode(read.collection(), value);
    let stored = Stored {
        key: &read.keys.start,
        value: ValueRef::Slice(value),
        decoded,
        revision: Revision(7),
    };
    let mut body = Vec::new();
    read.renderer().object(&mut body, stored, now)?;
    Ok(serde_json::from_slice(&body).unwrap())
}
