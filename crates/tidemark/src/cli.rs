//! The command line.

use std::path::PathBuf;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser, Subcommand};
use tidemark_gateway::checks;

use crate::logging::Logging;
use crate::{
    balancer, certs, client, collections, config, limit, migrate, operate, order, preflight,
    resolve, status, top, up,
};

/// A watch cache that proves its answers fresh, and the replicated store behind it
#[derive(Parser)]
#[command(
    name = "tidemark",
    version,
    after_help = "\
Example:
  tidemark up --demo

Each --some-flag can also be set as TIDEMARK_SOME_FLAG in the environment, or as some-flag in the
--config file. Flags win over the environment, which wins over the file."
)]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
    /// TOML file of settings, named like the flags, with a table for each subcommand
    #[arg(long, global = true, value_name = "FILE", help_heading = "General")]
    config: Option<PathBuf>,
    #[command(flatten)]
    pub logging: Logging,
}

#[derive(Subcommand)]
pub enum Command {
    /// Start a whole cluster on this machine, each node in its own process
    #[command(
        after_help = "Examples:\n  tidemark up --demo\n  tidemark up --data-dir /tmp/tidemark --base-port 9400 --caches 3 --tls"
    )]
    Up(up::Options),
    /// Play a simulated fleet against a cluster, check every answer, and report the figures
    #[command(
        after_help = "Examples:\n  tidemark bench --scale 0.1\n  tidemark bench rolling --set clients.retry=client-go\n  tidemark bench steady --cluster /tmp/tidemark/cluster.json"
    )]
    Bench(Box<tidemark_bench::Options>),
    /// Run one cache
    #[command(
        after_help = "Example:\n  tidemark cache --upstream http://127.0.0.1:7400,http://127.0.0.1:7401 --listen 127.0.0.1:7420"
    )]
    Cache(Box<tidemark_cache::Options>),
    /// Run one member of the replicated store
    #[command(
        after_help = "Examples:\n  tidemark store --data-dir /tmp/store\n  tidemark store --name a --listen 10.0.0.1:7400 --data-dir /var/lib/tidemark \\\n      --members a=https://10.0.0.1:7400,b=https://10.0.0.2:7400,c=https://10.0.0.3:7400 \\\n      --ca ca.crt --cert a.crt --key a.key"
    )]
    Store(tidemark_store::Options),
    /// Tell one running member that its store is new. Run it once, and never as part of a start
    #[command(
        after_help = "Examples:\n  tidemark found --endpoints https://10.0.0.1:7400\n  tidemark found --endpoints https://10.0.0.1:7400 --from-disk"
    )]
    Found(order::Found),
    /// Show the members, the leader, and each cache's lag, window and watchers
    #[command(
        after_help = "Examples:\n  tidemark status\n  tidemark status --endpoints http://127.0.0.1:7400 --cache-urls http://127.0.0.1:7420"
    )]
    Status(status::Options),
    /// Check a Kubernetes control plane before any cache is installed, and say which mode fits
    #[command(
        after_help = "Example:\n  tidemark preflight --kubeconfig /etc/kubernetes/admin.conf"
    )]
    Preflight(preflight::Options),
    /// Compare what caches serve from memory with what kube-apiserver serves, in lists and watches
    #[command(after_help = "\
Examples:
  tidemark verify --kubeconfig /etc/kubernetes/admin.conf --cache-urls https://10.0.0.1:7443
  tidemark verify --kubeconfig /etc/kubernetes/admin.conf --cache-urls https://10.0.0.1:7443 \\
      --repeat --metrics-listen 0.0.0.0:7444")]
    Verify(checks::verify::Options),
    /// Set HAProxy up for the caches, and move a running fleet to them and back
    #[command(
        subcommand,
        after_help = "\
Examples:
  tidemark balancer config --listen 10.0.0.10:7420 --caches 10.0.0.4:7420,10.0.0.5:7420 > /etc/haproxy/haproxy.cfg
  tidemark balancer reload --listen 10.0.0.10:7420"
    )]
    Balancer(balancer::Balancer),
    /// Show who reads and writes what, across all caches
    #[command(after_help = "\
Columns:
  REQ/S, REFUSED/S  Requests, and those that were refused. The reasons follow the table
  OUT/S, IN/S       Bytes of responses and events after compression, and of requests' bodies
  CPU               Time spent on responses, where 100% is one core. Live events, TLS and the kernel are left out
  WATCHES           Open now. On the etcd port, a stream counts as one
  WAIT              The mean time of a request in queues
  MOSTLY            The verb and resource that cost most

Examples:
  tidemark top
  tidemark top --by group,resource --last 5m --once --cache-urls http://127.0.0.1:7420")]
    Top(top::Options),
    /// Cap a client that `tidemark top` has shown
    #[command(
        after_help = "Examples:\n  tidemark limit --user telemetry --requests-per-second 1\n  tidemark limit --user system:serviceaccount:logs:shipper --requests-per-second 1 --flow-schema | kubectl apply -f -"
    )]
    Limit(limit::Options),
    /// Write a value
    #[command(
        after_help = "Examples:\n  tidemark put /registry/configmaps/default/hello '{\"metadata\":{\"name\":\"hello\",\"namespace\":\"default\"}}'\n  tidemark put /registry/pods/default/web < pod.json"
    )]
    Put(client::Put),
    /// Print a key's value, or every key and value under a prefix
    #[command(
        after_help = "Examples:\n  tidemark get /registry/configmaps/default/hello\n  tidemark get --prefix --keys-only /registry/pods/"
    )]
    Get(client::Get),
    /// Delete a key, or every key under a prefix
    #[command(
        alias = "del",
        after_help = "Example:\n  tidemark delete /registry/configmaps/default/hello"
    )]
    Delete(client::Delete),
    /// Print each change to a key, or under a prefix, until interrupted
    #[command(after_help = "Example:\n  tidemark watch --prefix /registry/pods/")]
    Watch(client::Watch),
    /// Show or change the collections that the caches serve, or move their clients to another prefix
    #[command(
        subcommand,
        after_help = "Example:\n  tidemark collections apply kinds.toml"
    )]
    Collections(collections::Collections),
    /// Issue certificates, creating the authority first if there is none
    #[command(
        after_help = "Example:\n  tidemark certs --dir pki --store store-1=10.0.0.1 --cache cache-1=10.0.0.4,cache.example \\\n      --admin admin --writer scheduler --reader dashboard --monitor prometheus --node worker-17"
    )]
    Certs(certs::Options),
    /// List, add, promote, remove or replace members of the store
    #[command(subcommand, after_help = "Example:\n  tidemark member list")]
    Member(operate::Member),
    /// Save the store's keys and leases to a file, while it serves
    #[command(after_help = "Example:\n  tidemark backup monday.backup")]
    Backup(operate::Backup),
    /// Found a new cluster from a backup. Run it for one member; the others copy from that one
    #[command(
        after_help = "Example:\n  tidemark restore monday.backup --name a --data-dir /var/lib/tidemark \\\n      --members a=https://10.0.0.1:7400,b=https://10.0.0.2:7400,c=https://10.0.0.3:7400"
    )]
    #[command(mut_arg("revision", for_this_call))]
    Restore(tidemark_store::restore::Options),
    /// Found a new cluster from a lone store, or from a running etcd whose writers are stopped. Run it for one member
    #[command(
        after_help = "Examples:\n  tidemark import --config /etc/tidemark/tidemark.toml --from http://127.0.0.1:7400\n  tidemark import --config /etc/tidemark/tidemark.toml --etcd-servers https://127.0.0.1:2379 \\\n      --etcd-cafile etcd/ca.crt --etcd-certfile apiserver-etcd-client.crt --etcd-keyfile apiserver-etcd-client.key"
    )]
    #[command(mut_arg("revision", for_this_call))]
    Import(migrate::Import),
    /// Copy the store's keys and leases into an empty etcd, while writers are stopped
    #[command(
        after_help = "Example:\n  tidemark export --endpoints http://127.0.0.1:7400 --etcd-servers http://127.0.0.1:2379"
    )]
    Export(migrate::Export),
    /// Tell the caches of a restored etcd that no client holds a revision from before the restore, or from another etcd
    #[command(
        after_help = "Example:\n  tidemark accept-restore --etcd-servers https://127.0.0.1:2379 \\\n      --etcd-cafile etcd/ca.crt --etcd-certfile apiserver-etcd-client.crt --etcd-keyfile apiserver-etcd-client.key"
    )]
    AcceptRestore(migrate::AcceptRestore),
    /// Make a member that waits for lost ones go on with what it has, in a new history
    #[command(
        after_help = "Example:\n  tidemark overrule --endpoints https://10.0.0.1:7400 --accept-data-loss"
    )]
    #[command(mut_arg("revision", for_this_call))]
    Overrule(operate::Overrule),
    /// Show what each history holds when members have paused after an overrule, and choose one
    #[command(
        after_help = "Examples:\n  tidemark resolve --endpoints https://10.0.0.1:7400\n  tidemark resolve --endpoints https://10.0.0.1:7400 --keep 5c1e0f3a9b27d864 --discard e07a41c6d2f9835b"
    )]
    Resolve(resolve::Options),
}

impl Cli {
    /// Parses the flags, the environment and the file, or exits with the reason.
    pub fn from_process() -> Self {
        let arguments = std::env::args_os().collect();
        let arguments = config::complete(Self::command(), arguments, &config::environment());
        let checked = arguments.map(Self::parse_from).and_then(|mut cli| {
            if let Command::Cache(options) = &mut cli.command {
                options.choose_mode()?;
            }
            Ok(cli)
        });
        checked.unwrap_or_else(|error| {
            clap::Error::raw(ErrorKind::InvalidValue, format!("{error:#}\n")).exit()
        })
    }

    /// What a process that this one starts with `argv` will make of it.
    pub fn of_child(argv: &[String]) -> anyhow::Result<Self> {
        let arguments = argv.iter().map(Into::into).collect();
        let arguments = config::complete(Self::command(), arguments, &config::environment())?;
        Ok(Self::try_parse_from(arguments)?)
    }
}

/// A revision that was left in the settings would start a later history at numbers already used.
fn for_this_call(argument: clap::Arg) -> clap::Arg {
    argument.help_heading(config::REQUEST)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flags_are_consistent() {
        Cli::command().debug_assert();
    }

    #[test]
    fn every_subcommand_shows_an_example_of_itself() {
        fn check(command: &clap::Command, path: &str) {
            let help = command
                .get_after_help()
                .map(ToString::to_string)
                .unwrap_or_default();
            assert!(
                help.contains("Example") && help.contains(path),
                "`{path}` has no example"
            );
            for child in command.get_subcommands() {
                check(child, &format!("{path} {}", child.get_name()));
            }
        }
        check(&Cli::command(), "tidemark");
    }
}
