//! The part of `tidemark status` about caches that stand in front of kube-apiserver.

use std::io::{Write, stdout};

use futures::future::join_all;
use serde_json::Value;
use tidemark_gateway::{Report, Way};
use tidemark_net::Security;

use crate::endpoints::fetch;
use crate::status::print;

/// The reports of those of `caches` that have a gateway. The table of caches shows any failure.
pub async fn fetch_all(security: &Security, caches: &[String]) -> Vec<(String, Report)> {
    let fetch_one = async |url: &String| {
        let (_, status) = fetch(security, url, "/tidemark/status").await.ok()?;
        let gateway = serde_json::from_str::<Value>(&status)
            .ok()?
            .get_mut("gateway")?
            .take();
        Some((url.clone(), serde_json::from_value(gateway).ok()?))
    };
    join_all(caches.iter().map(fetch_one))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// Prints each cache's kube-apiservers and kinds. Caches that agree share their tables.
pub fn print_all(caches: &[(String, Report)]) -> std::io::Result<()> {
    for alike in caches.chunk_by(|(_, one), (_, other)| one == other) {
        let (urls, report) = (
            Vec::from_iter(alike.iter().map(|(url, _)| url.as_str())),
            &alike[0].1,
        );
        let from_memory = report
            .kinds
            .iter()
            .filter(|kind| kind.way == Way::Memory)
            .count();
        writeln!(
            stdout(),
            "\n{}: {from_memory} of {} kinds from memory\n",
            urls.join(", "),
            report.kinds.len()
        )?;
        let servers = report.apiservers.iter().cloned().map(|server| {
            [
                server.url,
                server.version,
                server.problem.unwrap_or_else(|| "ready".into()),
            ]
        });
        print(
            ["KUBE-APISERVER", "RELEASE", "STATE"],
            &Vec::from_iter(servers),
        )?;
        writeln!(stdout())?;
        let kinds = report.kinds.iter().cloned().map(|kind| {
            let why = format!("{} ({})", kind.reason, kind.explanation);
            [
                kind.resource,
                kind.version,
                kind.way.as_str().to_owned(),
                why,
            ]
        });
        print(["KIND", "VERSION", "WAY", "REASON"], &Vec::from_iter(kinds))?;
    }
    Ok(())
}
