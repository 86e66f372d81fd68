//! The commands that give one running member the operator's word.

use std::convert::Infallible;
use std::io::{Write, stdout};
use std::time::Duration;

use anyhow::{Context, bail};
use tidemark_net::Security;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::order_request::Order;
use tidemark_proto::tidemark::v1::{OrderRequest, OrderResponse};
use tokio::time::{sleep, timeout};

use crate::endpoints::{ANSWER_TIMEOUT, Endpoints, explain, fetch};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(2);
/// Enough to load a large store. A command that was forgotten must not keep its order in force.
const TIME_LIMIT: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct Found {
    /// Go on from the data of this member, which is the only voter: after a restore, an import or an overrule. Its disk must not be an old copy
    #[arg(long, help_heading = crate::config::REQUEST)]
    from_disk: bool,
    #[command(flatten)]
    member: Endpoints,
}

pub async fn found(options: Found) -> anyhow::Result<()> {
    match options.from_disk {
        true => run(Order::FoundFromDisk, options.member).await,
        false => run(Order::Found, options.member).await,
    }
}

pub async fn run(order: Order, endpoints: Endpoints) -> anyhow::Result<()> {
    let cluster = endpoints.locate()?;
    let [url] = &cluster.endpoints[..] else {
        bail!("give --endpoints the URL of exactly one member");
    };
    // It may have just been started. If it does not listen by then, the order fails with the reason.
    _ = timeout(ANSWER_TIMEOUT, listening(&cluster.security, url)).await;
    let answer = tokio::select! {
        answer = give(order, &cluster.security, url) => answer?,
        never = show_reasons(&cluster.security, url) => match never {},
        () = sleep(TIME_LIMIT) => bail!("{url} still waits, so the order is withdrawn"),
    };
    let (history, phase) = (answer.history, answer.phase);
    Ok(writeln!(
        stdout(),
        "{url} keeps history {history:x}: {phase}"
    )?)
}

pub async fn listening(security: &Security, url: &str) {
    while fetch(security, url, "/livez").await.is_err() {
        sleep(POLL_INTERVAL).await;
    }
}

/// It is sent only once, because a second try could reach a later process, with another disk.
pub async fn give(order: Order, security: &Security, url: &str) -> anyhow::Result<OrderResponse> {
    let mut member = OperatorClient::new(security.dialer().channel(url)?);
    let order = order.into();
    let answer = member.give_order(OrderRequest { order }).await;
    let answer = answer.map(tonic::Response::into_inner).map_err(explain);
    answer.with_context(|| format!("the order to {url} failed"))
}

async fn show_reasons(security: &Security, url: &str) -> Infallible {
    let mut shown = String::new();
    loop {
        sleep(COMPLAINT_INTERVAL).await;
        if let Ok((status, reason)) = fetch(security, url, "/readyz").await
            && !status.is_success()
            && reason != shown
        {
            tracing::warn!(reason, "still waiting; Ctrl-C withdraws the order");
            shown = reason;
        }
    }
}
