//! Fills in deploy/haproxy.cfg, which stays the one place where the balancer's rules are written.

use std::io::{Write, stdout};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::ensure;

use tidemark_net::resolve_address;

use super::routes::{ALL_DIRECT, SOME_DIRECT};
use crate::config::REQUEST;

const EXAMPLE: &str = include_str!("../../../../deploy/haproxy.cfg");
const EXAMPLE_LUA: &str = "/etc/haproxy/haproxy.lua";
/// Where the example's HAProxy talks to itself.
const EXAMPLE_INTERNAL: [&str; 2] = ["127.64.0.1:7420", "127.64.0.2:7420"];
/// The example's section for clients ends before this.
const NEXT_SECTION: &str = "\n# This carries no clients.";

#[derive(clap::Args)]
#[command(next_help_heading = REQUEST)]
pub struct Options {
    /// Where clients reach the balancer
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
    listen: SocketAddr,
    /// The --listen of each cache. A name is resolved now
    #[arg(long, value_name = "HOST:PORT,..", value_delimiter = ',', value_parser = resolve_address, required = true)]
    caches: Vec<SocketAddr>,
    /// For a cut-over: the share of the clients' addresses that go to the caches. A higher one includes the lower
    #[arg(long, value_parser = clap::value_parser!(u8).range(0..=100), requires = "apiservers")]
    percent: Option<u8>,
    /// The kube-apiservers, to which the other addresses go
    #[arg(long, value_name = "HOST:PORT,..", value_delimiter = ',', value_parser = resolve_address, requires = "percent")]
    apiservers: Vec<SocketAddr>,
    /// Where deploy/haproxy.lua is installed
    #[arg(long, value_name = "FILE", default_value = EXAMPLE_LUA)]
    lua: String,
}

pub fn run(options: &Options) -> anyhow::Result<()> {
    ensure!(options.listen.port() > 0, "--listen needs a port");
    let mut seen = vec![options.listen];
    for server in options.caches.iter().chain(&options.apiservers) {
        ensure!(
            !server.ip().is_unspecified(),
            "{server} is no address that a balancer can dial: name the server's own"
        );
        ensure!(server.port() > 0, "{server} needs a port");
        ensure!(
            !seen.contains(server),
            "{server} is named twice among --listen, --caches and --apiservers"
        );
        seen.push(*server);
    }
    ensure!(
        !options.lua.contains(['\'', '\n']),
        "HAProxy cannot load a --lua with a quote or a line break in its path"
    );
    Ok(stdout().write_all(render(options).as_bytes())?)
}

fn render(options: &Options) -> String {
    let mut example = EXAMPLE.to_owned();
    for (from, to) in (EXAMPLE_INTERNAL.iter()).zip(internal_addresses(options.listen)) {
        example = example.replace(from, &to.to_string());
    }
    let mut text = String::new();
    for line in example.split_inclusive('\n') {
        if line.contains("cache-1") {
            text.extend((1..).zip(&options.caches).map(|(nth, cache)| {
                // The example's own words go first, so that no address of the caller's is taken for one.
                let line = line.replace("cache-1", &format!("cache-{nth}"));
                let line = line.replace("agent-port 7420", &format!("agent-port {}", cache.port()));
                let line =
                    line.replace("agent-addr 10.0.0.4", &format!("agent-addr {}", cache.ip()));
                line.replacen(" 10.0.0.4:7420", &format!(" {cache}"), 1)
            }));
        } else if !line.contains("cache-2") && !line.contains("cache-3") {
            let line = line.replace("10.0.0.10:7420", &options.listen.to_string());
            text += &line.replace(EXAMPLE_LUA, &format!("'{}'", options.lua));
        }
    }
    match options.percent {
        Some(percent @ ..100) => {
            let rest = direct_route(percent, &options.apiservers) + NEXT_SECTION;
            text.replacen(NEXT_SECTION, &rest, 1)
        }
        _ => text,
    }
}

/// Two addresses on loopback that follow from `listen`, because several balancers may run on one machine.
/// They have its port, which no other program can hold for all addresses.
fn internal_addresses(listen: SocketAddr) -> [SocketAddr; 2] {
    const FIRST: Ipv4Addr = Ipv4Addr::new(127, 64, 1, 0);
    /// A prime, so that every part of the address counts.
    const PAIRS: u128 = 4_194_301;
    let host = match listen.ip() {
        IpAddr::V4(host) => host.to_ipv6_mapped(),
        IpAddr::V6(host) => host,
    };
    let first = FIRST.to_bits() + 2 * (host.to_bits() % PAIRS) as u32;
    [first, first + 1].map(|bits| (Ipv4Addr::from_bits(bits), listen.port()).into())
}

/// kube-apiserver rejects the header that caches get, so it has a section of its own.
fn direct_route(percent: u8, apiservers: &[SocketAddr]) -> String {
    let servers = (1..).zip(apiservers);
    let servers = servers.map(|(nth, it)| format!("    server apiserver-{nth} {it}\n"));
    let name = if percent == 0 {
        ALL_DIRECT
    } else {
        SOME_DIRECT
    };
    format!(
        "
    # {percent}% of the addresses go to the caches.
    use_backend {name} if {{ src,crc32,mod(100) ge {percent} }}

backend {name}
    balance leastconn
    retries 3
    option redispatch 1
    option httpchk GET /readyz
    # With --anonymous-auth=false, kube-apiserver tells only that it is running.
    http-check expect status 200,401
    # Only the checks skip verification. Clients still verify kube-apiserver's certificate themselves.
    default-server check check-ssl verify none inter 1s fall 3 rise 2
{}",
        String::from_iter(servers)
    )
}

#[test]
fn balancers_on_one_machine_share_no_internal_address() {
    let listens =
        "10.0.0.10:1 10.0.0.10:2 10.0.0.11:1 10.64.0.10:1 0.0.0.0:1 [::]:1 [fd00::a00:a]:1";
    let all = (listens.split(' ')).flat_map(|it| internal_addresses(it.parse().unwrap()));
    let all = std::collections::HashSet::<SocketAddr>::from_iter(all);
    assert_eq!(all.len(), 14);
    assert!(all.iter().all(|it| it.ip().is_loopback()));
}
