//! Shows what clients would be sent for stored values. compat/schema compares that with Go's codecs.
//!
//! Each line of input is an `apiVersion`, a kind and a value in base64. Each line of output is a
//! JSON object of that value's answers in base64, at revision 7 and under the name `name`.

use std::collections::BTreeMap;
use std::error::Error;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use tidemark_history::{HistoryId, Revision, ValueRef};
use tidemark_kube::{
    Catalog, Continue, Definition, Encoding, EventType, Format, ListMeta, Renderer, Shape, Status,
    Stored, decode,
};

fn main() -> Result<(), Box<dyn Error>> {
    for line in std::io::stdin().lines() {
        let line = line?;
        let [api_version, kind, value] = line.split(' ').collect::<Vec<_>>()[..] else {
            return Err("a line must have three words".into());
        };
        let (group, version) = api_version.split_once('/').unwrap_or(("", api_version));
        let definition = Definition::new(group, version, kind, "things", false);
        let catalog = Catalog::of("/", [definition])?;
        let collection = &catalog.collections()[0];
        let value = STANDARD.decode(value)?;
        let stored = Stored {
            key: &collection.key("", "name"),
            value: ValueRef::Slice(&value),
            decoded: &decode(collection, &value),
            revision: Revision(7),
        };
        let mut all = BTreeMap::new();
        for shape in [Shape::Object, Shape::Metadata] {
            for encoding in [Encoding::Json, Encoding::Protobuf] {
                let renderer = Renderer::new(collection.clone(), Format { shape, encoding });
                for (verb, bytes) in ["get", "list", "watch"]
                    .iter()
                    .zip(answers(renderer, stored)?)
                {
                    all.insert(
                        format!("{shape:?} {encoding} {verb}"),
                        STANDARD.encode(bytes),
                    );
                }
            }
        }
        println!("{}", serde_json::to_string(&all)?);
    }
    Ok(())
}

/// A get, a page that holds the object twice, and a watch with every kind of event that has a form of its own.
fn answers(mut renderer: Renderer, stored: Stored) -> Result<[Vec<u8>; 3], Status> {
    let [mut get, mut list, mut watch] = <[Vec<u8>; 3]>::default();
    renderer.object(&mut get, stored, 0)?;

    // A copy of what was decoded has no conversion yet, so the page converts as a large list does.
    let decoded = &stored.decoded.clone();
    let item = Stored { decoded, ..stored };
    let meta = ListMeta {
        revision: Revision(9),
        next: Some(Continue::after(HistoryId(1), Revision(9), stored.key)),
        remaining: Some(3),
        shard_selector: Some("shards".into()),
        item_bytes: 2 * renderer.prepare_lazily(item)?,
    };
    renderer.list_head(&mut list, &meta);
    renderer.list_item(&mut list, item, true, 0)?;
    renderer.list_item(&mut list, item, false, 0)?;
    list.extend(renderer.list_tail());

    renderer.event(&mut watch, EventType::Modified, stored, 0)?;
    renderer.bookmark(&mut watch, Revision(8));
    renderer.initial_events_end(&mut watch, Revision(9));
    renderer.error(&mut watch, &Status::too_many_requests("busy", 2));
    Ok([get, list, watch])
}
