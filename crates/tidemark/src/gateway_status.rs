//! The part of `tidemark status` about caches that stand in front of kube-apiserver.

use std::collections::BTreeMap;
use std::io::{Write, stdout};

use futures::future::join_all;
use serde_json::Value;
use tidemark_gateway::{KindReport, Report, Way};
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

/// What an operator may have to mend, one line each.
pub fn problems(caches: &[(String, Report)]) -> Vec<String> {
    let of_cache = |(url, report): &(String, Report)| {
        let servers = report.apiservers.iter().filter_map(|server| {
            let problem = server.problem.as_ref()?;
            Some(format!("{url} cannot use {}: {problem}", server.url))
        });
        let kinds = report.kinds.iter().filter(|kind| kind.is_a_problem);
        let kinds = by_reason(kinds).into_iter();
        let kinds =
            kinds.map(|(why, kinds)| format!("{url} passes on {}: {why}", kinds.join(", ")));
        let refusals = [
            &report.refused_flag,
            &report.untried_authorities,
            &report.missing_right,
        ];
        let refusals = (refusals.into_iter().flatten()).map(|why| format!("{url}: {why}"));
        let returned = report.returned.iter().map(|resource| {
            format!(
                "{url} refuses revisions of {resource}, which is back from another etcd; restart its \
                 clients and run `tidemark accept-restore --resource {resource}`"
            )
        });
        Vec::from_iter(servers.chain(refusals).chain(returned).chain(kinds))
    };
    caches.iter().flat_map(of_cache).collect()
}

fn by_reason<'a>(kinds: impl Iterator<Item = &'a KindReport>) -> BTreeMap<String, Vec<String>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for kind in kinds {
        let why = format!("{} ({})", kind.reason, kind.explanation);
        let name = format!("{}/{}", kind.resource, kind.version);
        groups.entry(why).or_default().push(name);
    }
    groups
}

/// Prints each cache's kube-apiservers, and the kinds that do not come from memory. Caches that
/// agree share their tables.
pub fn print_all(caches: &[(String, Report)]) -> std::io::Result<()> {
    for alike in caches.chunk_by(|(_, one), (_, other)| one == other) {
        let urls = Vec::from_iter(alike.iter().map(|(url, _)| url.as_str())).join(", ");
        let Report {
            apiservers, kinds, ..
        } = &alike[0].1;
        let (from_memory, others): (Vec<_>, Vec<_>) =
            kinds.iter().partition(|kind| kind.way == Way::Memory);
        let in_use = from_memory
            .iter()
            .filter(|kind| kind.reason == "shown")
            .count();
        writeln!(
            stdout(),
            "\n{urls}: {} of {} kinds from memory, {in_use} of them in use\n",
            from_memory.len(),
            kinds.len()
        )?;
        let servers = apiservers.iter().cloned().map(|server| {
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
        if alike[0].1.lacks_authorization_mode {
            writeln!(
                stdout(),
                "\nWARNING: each read costs kube-apiserver a review. If its only authorizers are Node and RBAC, give the cache --authorization-mode Node,RBAC"
            )?;
        }
        let rows = by_reason(others.into_iter())
            .into_iter()
            .flat_map(|(why, kinds)| kinds.into_iter().map(move |kind| [kind, why.clone()]));
        let rows = Vec::from_iter(rows);
        if !rows.is_empty() {
            writeln!(stdout())?;
            print(["NOT FROM MEMORY", "REASON"], &rows)?;
        }
    }
    Ok(())
}
