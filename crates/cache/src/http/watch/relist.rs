//! Lets a relisting fleet connect before it copies the collections that all its nodes share.
//!
//! Those copies are most of a relist's work. A dial that waits behind them times out, and is made again
//! with all its siblings. And a node needs its own pods first. See journal/crowd-budget.md.

use std::convert::Infallible;
use std::time::Duration;

use tidemark_kube::Status;
use tidemark_net::Crowd;
use tokio::time::{Instant, sleep};

use crate::http::Call;

/// By then, Go has given up the dials that were waiting.
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// Thousands wait at once, so each looks only this often.
const PAUSE: Duration = Duration::from_millis(400);

/// Call it before a watch takes its initial state, so that no changes pile up behind that.
pub async fn give_way_to_dials(call: &Call) -> Result<(), Status> {
    let (read, scheduler) = (&call.read, &call.api.scheduler);
    if read.selector.is_narrow() || !scheduler.dials_lack_cores() {
        return Ok(());
    }
    // A controller that reads what the nodes read is not one of them.
    let kind = call.transfer.meter.flow.kind.to_le_bytes();
    let subject = [&kind[..], &read.keys.start].concat();
    let readers = (call.api.readers).count(&subject, call.transfer.connection.id());
    if Crowd::of(readers).is_none() {
        return Ok(());
    }
    let began = Instant::now();
    let waiting = wait_while(|| scheduler.dials_lack_cores());
    let outcome = Box::pin(call.hold(waiting)).await;
    call.transfer.meter.waited(began.elapsed());
    outcome
}

async fn wait_while(condition: impl Fn() -> bool) -> Result<(), Infallible> {
    let deadline = Instant::now() + LONGEST_WAIT;
    while condition() && Instant::now() < deadline {
        sleep(PAUSE).await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_copy_waits_only_while_dials_do_and_never_for_long() {
    let waited = async |storm: Duration| {
        let began = Instant::now();
        let Ok(()) = wait_while(|| began.elapsed() < storm).await;
        began.elapsed()
    };
    assert_eq!(waited(Duration::ZERO).await, Duration::ZERO);
    assert_eq!(waited(PAUSE * 5 / 2).await, PAUSE * 3);
    assert_eq!(waited(Duration::MAX).await, LONGEST_WAIT);
}
