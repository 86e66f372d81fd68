//! Tries the servers of a configuration before HAProxy loads it, since a reload cannot be undone.

use std::collections::HashMap;
use std::net::SocketAddr;

use anyhow::{Context, ensure};
use futures::future::select_ok;
use tidemark_gateway::checks::connect_unverified;
use tidemark_net::Io;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::routes::{CACHES, routes_in_use};
use crate::endpoints::ANSWER_TIMEOUT;

/// Fails unless some server of each route in use passes the check that `tidemark balancer config` gives it.
pub async fn try_servers(configuration: &str) -> anyhow::Result<()> {
    let sections = servers_by_section(configuration);
    for &route in routes_in_use(|section| sections.contains_key(section)) {
        // HAProxy would have to resolve any other kind of address, so that route is judged after the reload.
        let servers = sections[route].iter().map(|it| it.parse());
        let Ok(servers) = servers.collect::<Result<Vec<_>, _>>() else {
            continue;
        };
        let checks = servers.into_iter().map(|it| Box::pin(check(route, it)));
        let passed = select_ok(checks).await;
        passed.with_context(|| format!("no server of {route} passes its checks"))?;
    }
    Ok(())
}

/// The addresses of the servers that have our names. A section with none is left out.
fn servers_by_section(configuration: &str) -> HashMap<&str, Vec<&str>> {
    let (mut sections, mut section) = (HashMap::<_, Vec<_>>::new(), "");
    for line in configuration.lines() {
        match Vec::from_iter(line.split_whitespace())[..] {
            ["listen" | "backend", name, ..] => section = name,
            ["server", name, address, ..]
                if name.starts_with("cache-") || name.starts_with("apiserver-") =>
            {
                sections.entry(section).or_default().push(address)
            }
            _ => {}
        }
    }
    sections
}

async fn check(route: &str, server: SocketAddr) -> anyhow::Result<()> {
    let checking = async {
        let (status, passing) = match route {
            CACHES => (
                readiness(TcpStream::connect(server).await?).await?,
                &["200"][..],
            ),
            _ => (
                readiness(connect_unverified(server).await?).await?,
                &["200", "401"][..],
            ),
        };
        ensure!(passing.contains(&&*status), "/readyz answers {status}");
        Ok(())
    };
    let outcome = timeout(ANSWER_TIMEOUT, checking).await.context("no answer");
    outcome.flatten().context(server)
}

/// The status of the answer to HAProxy's own request.
async fn readiness(mut server: impl Io) -> anyhow::Result<String> {
    server.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").await?;
    server.flush().await?;
    let mut start = [0; "HTTP/1.0 200".len()];
    server.read_exact(&mut start).await?;
    Ok(String::from_utf8_lossy(&start["HTTP/1.0 ".len()..]).into_owned())
}
