//! Tells from HAProxy's statistics whether each route that its configuration uses leads to a server.

use std::collections::HashMap;

/// The section of deploy/haproxy.cfg for clients.
pub const CACHES: &str = "caches";
/// Its server that only holds dials while no cache listens.
const OUTAGE: &str = "outage";
/// The kube-apiservers' section while the caches get a share of the clients.
pub const SOME_DIRECT: &str = "apiservers";
/// Their section while the caches get none, and so need not be running.
pub const ALL_DIRECT: &str = "only-apiservers";

type Row<'a> = HashMap<&'a str, &'a str>;

/// `statistics` is the answer to `show stat`.
pub fn route_without_server(statistics: &str) -> Option<&'static str> {
    let mut lines = statistics.trim_start_matches("# ").lines();
    let columns = lines.next().unwrap_or_default().split(',');
    let rows = Vec::from_iter(lines.map(|it| Row::from_iter(columns.clone().zip(it.split(',')))));
    let rows_of = |section| (rows.iter()).filter(move |it| it.get("pxname") == Some(&section));
    let has = |section| rows_of(section).next().is_some();
    match routes_in_use(has) {
        [] => (!rows.iter().any(is_usable)).then_some("any section"),
        used => (used.iter().copied()).find(|section| !rows_of(section).any(is_usable)),
    }
}

/// The sections that get clients, in a configuration that `has` some. None are known in an operator's own.
pub fn routes_in_use(has: impl Fn(&'static str) -> bool) -> &'static [&'static str] {
    match (has(ALL_DIRECT), has(CACHES), has(SOME_DIRECT)) {
        (true, ..) => &[ALL_DIRECT],
        (_, true, true) => &[SOME_DIRECT, CACHES],
        (_, true, false) => &[CACHES],
        (_, false, _) => &[],
    }
}

fn is_usable(row: &Row) -> bool {
    let cell = |column| row.get(column).copied().unwrap_or_default();
    // A new worker takes every server for up until its first check.
    let has_passed = cell("status").starts_with("UP") && cell("check_status").ends_with("OK");
    // The caches' backups are those that listen, but are not ready.
    let only_holds = cell("pxname") == CACHES && (cell("bck") == "1" || cell("svname") == OUTAGE);
    (has_passed || cell("status") == "no check") && !only_holds
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_routes_in_use_need_a_server_that_has_passed_a_check() {
        let (cache, direct) = ("caches,cache-1,UP,0,* L7OK", "apiservers,a,UP 1/3,0,L7OK");
        let no_cache =
            "caches,outage,UP,0,L7OK\ncaches,starting-cache-1,UP,1,L7OK\ncaches,BACKEND,UP,1,";
        for (rows, lacking) in [
            ([cache, direct], None),
            ([cache, "unrelated,a,DOWN,0,L4CON"], None),
            ([cache, "apiservers,a,UP 1/3,0,INI"], Some(SOME_DIRECT)),
            ([no_cache, direct], Some(CACHES)),
            ([no_cache, "only-apiservers,a,UP,0,L7OK"], None),
            ([cache, "only-apiservers,a,DOWN,0,L7STS"], Some(ALL_DIRECT)),
            (["own,a,no check,0,", "own,b,DOWN,0,L4CON"], None),
            (
                ["own,BACKEND,UP,0,", "own,b,DOWN,0,L4CON"],
                Some("any section"),
            ),
        ] {
            let statistics = format!(
                "# pxname,svname,status,bck,check_status\n{}\n\n",
                rows.join("\n")
            );
            assert_eq!(route_without_server(&statistics), lacking, "{rows:?}");
        }
    }
}
