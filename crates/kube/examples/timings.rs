//! Times decoding, converting and rendering on one core. Its input is pods as JSON, one on each line:
//!
//! `kubectl get pods -A -o json | jq -c '.items[]' | cargo run --release -p tidemark-kube --example timings`

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use tidemark_history::{Revision, ValueRef};
use tidemark_kube::{
    Catalog, Decoded, Encoding, EventType, Format, Renderer, Shape, Stored, decode,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KEY: &[u8] = b"/pods/shop/web";

fn stored<'a>(value: &'a [u8], decoded: &'a Decoded) -> Stored<'a> {
    Stored {
        key: KEY,
        value: ValueRef::Slice(value),
        decoded,
        revision: Revision(1 << 50),
    }
}

/// Prints the time that `step` takes for each of `count` objects, in the best of several passes.
fn time(what: &str, count: usize, mut step: impl FnMut(usize)) {
    let pass = |_| {
        let began = Instant::now();
        (0..count).for_each(&mut step);
        began.elapsed()
    };
    let best = (0..15).map(pass).min().unwrap_or_default();
    println!(
        "  {what}: {:.2} µs",
        best.as_secs_f64() * 1e6 / count as f64
    );
}

fn main() -> Result<(), Box<dyn Error>> {
    let catalog = Catalog::new("/", "")?;
    let pods = catalog.collection_of(KEY).ok_or("pods are built in")?;
    let renderer = |encoding| {
        Renderer::new(
            pods.clone(),
            Format {
                shape: Shape::Object,
                encoding,
            },
        )
    };
    let (mut json, mut protobuf) = (Vec::new(), Vec::new());
    for line in std::io::stdin().lines() {
        let (value, mut converted) = (line?.into_bytes(), Vec::new());
        renderer(Encoding::Protobuf).object(
            &mut converted,
            stored(&value, &decode(pods, &value)),
            0,
        )?;
        json.push(value);
        protobuf.push(converted);
    }

    for (encoding, values) in [(Encoding::Json, json), (Encoding::Protobuf, protobuf)] {
        let (count, bytes) = (values.len(), values.iter().map(Vec::len).sum::<usize>());
        println!(
            "stored as {encoding}, {} bytes on average",
            bytes / count.max(1)
        );
        time("decode", count, |nth| {
            drop(black_box(decode(pods, &values[nth])))
        });
        let decoded: Vec<_> = values.iter().map(|value| decode(pods, value)).collect();
        for wanted in [Encoding::Json, Encoding::Protobuf] {
            let (mut renderer, mut out) = (renderer(wanted), Vec::new());
            if wanted != encoding {
                // A copy of what was decoded has no conversions yet.
                time("convert", count, |nth| {
                    _ = black_box(renderer.prepare(stored(&values[nth], &decoded[nth].clone())));
                });
            }
            if (encoding, wanted) == (Encoding::Protobuf, Encoding::Json) {
                time("prove that it converts", count, |nth| {
                    let decoded = decoded[nth].clone();
                    _ = black_box(renderer.prepare_lazily(stored(&values[nth], &decoded)));
                });
                time("that, and write it in a large list", count, |nth| {
                    let decoded = decoded[nth].clone();
                    let object = stored(&values[nth], &decoded);
                    out.clear();
                    _ = black_box(renderer.prepare_lazily(object));
                    _ = black_box(renderer.list_item(&mut out, object, true, 0));
                });
            }
            time(&format!("an event in {wanted}"), count, |nth| {
                out.clear();
                _ = black_box(renderer.event(
                    &mut out,
                    EventType::Added,
                    stored(&values[nth], &decoded[nth]),
                    0,
                ));
            });
        }
    }
    Ok(())
}
