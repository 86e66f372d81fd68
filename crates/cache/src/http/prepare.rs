//! Goes over an answer's objects before any is sent.
//!
//! Those stored in the other encoding are converted, or proven to convert, so that one which does not
//! fails the request, or changes its encoding, while that is still possible. And a protobuf list
//! starts with its length, which is added up here from what decoding noted, without reading a value.

use std::sync::Arc;

use futures::future::try_join_all;
use tidemark_kube::{Renderer, Status, Stored};
use tidemark_mirror::Record;
use tidemark_mirror::selection::{SCAN_STEP, Selection};

use super::Call;
use super::objects::stored;

/// Converting this many takes about a millisecond. More are spread over other cores.
const CONVERTED_TOGETHER: usize = 64;
/// An answer with more candidates than this is written on all cores, and converted there.
const MAX_CONVERTED_FIRST: usize = 4096;

/// [`Renderer::prepare`] or [`Renderer::prepare_lazily`].
type Prepare = fn(&Renderer, Stored) -> Result<usize, Status>;

/// Makes sure that `renderer` can write every match of `selection`, and returns the `item_bytes` of
/// their list. It may leave `renderer` with the client's second choice of encoding.
pub async fn all(
    call: &Call,
    selection: &Selection,
    renderer: &mut Renderer,
) -> Result<usize, Status> {
    loop {
        match in_one_encoding(call, selection, renderer).await {
            Err(_) if renderer.fall_back() => {}
            outcome => return outcome,
        }
    }
}

/// The same for a few records.
pub fn few(records: &[Arc<Record>], renderer: &mut Renderer) -> Result<usize, Status> {
    loop {
        match total(records, renderer, Renderer::prepare) {
            Err(_) if renderer.fall_back() => {}
            outcome => return outcome,
        }
    }
}

/// Has other cores convert the first `count` candidates of `selection`, which a client is about to ask for.
pub fn ahead(call: &Call, selection: &Selection, count: usize, renderer: &Renderer) {
    let mut unconverted = Vec::new();
    selection.look_at(0..count.min(SCAN_STEP), |record| {
        unconverted.extend(must_convert(renderer, record).then(|| record.clone()));
        true
    });
    start_jobs(call, &unconverted, renderer, Renderer::prepare).for_each(drop);
}

fn must_convert(renderer: &Renderer, record: &Record) -> bool {
    (record.note.as_ref()).is_some_and(|it| renderer.must_convert(it))
}

fn total(records: &[Arc<Record>], renderer: &Renderer, prepare: Prepare) -> Result<usize, Status> {
    let objects = records.iter().map(|it| stored(it, it.mod_revision));
    objects.map(|object| prepare(renderer, object)).sum()
}

async fn in_one_encoding(
    call: &Call,
    selection: &Selection,
    renderer: &Renderer,
) -> Result<usize, Status> {
    let prepare = match selection.candidates() > MAX_CONVERTED_FIRST {
        true => Renderer::prepare_lazily,
        false => Renderer::prepare,
    };
    let (mut bytes, mut tested) = (0, 0);
    while tested < selection.candidates() && !renderer.needs_no_preparation() {
        if tested > 0 {
            tidemark_net::threads::end_step().await;
        }
        let (mut unconverted, mut failure) = (Vec::new(), None);
        tested += selection.look_at(tested..tested + SCAN_STEP, |record| {
            if must_convert(renderer, record) {
                unconverted.push(record.clone());
            } else {
                match renderer.prepare(stored(record, record.mod_revision)) {
                    Ok(length) => bytes += length,
                    Err(status) => failure = Some(status),
                }
            }
            failure.is_none()
        });
        if let Some(status) = failure {
            return Err(status);
        }
        bytes += convert(call, unconverted, renderer, prepare).await?;
    }
    Ok(bytes)
}

async fn convert(
    call: &Call,
    records: Vec<Arc<Record>>,
    renderer: &Renderer,
    prepare: Prepare,
) -> Result<usize, Status> {
    if records.len() <= CONVERTED_TOGETHER {
        return total(&records, renderer, prepare);
    }
    let jobs = start_jobs(call, &records, renderer, prepare);
    Ok(try_join_all(jobs).await?.into_iter().sum())
}

fn start_jobs(
    call: &Call,
    records: &[Arc<Record>],
    renderer: &Renderer,
    prepare: Prepare,
) -> impl Iterator<Item = impl Future<Output = Result<usize, Status>>> {
    records.chunks(CONVERTED_TOGETHER).map(move |records| {
        let (records, renderer) = (records.to_vec(), renderer.clone());
        call.api
            .on_other_cores(&call.transfer, move || total(&records, &renderer, prepare))
    })
}
