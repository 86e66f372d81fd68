//! Gives each node its ports, files, certificate and command line.

use std::any::TypeId;
use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;

use anyhow::Context;
use clap::CommandFactory;
use tidemark_net::Role;
use tidemark_net::pki::{Authority, Subject};

use super::Options;
use crate::cli::Cli;
use crate::logging::Logging;
use crate::manifest::{Cache, Credentials, LIMITS_FILE_NAME, Manifest, Process, Store};

const DENIED_FILE_NAME: &str = "denied";
const CACHE_HTTP_OFFSET: u16 = 20;
const CACHE_ETCD_OFFSET: u16 = 40;
const EDGE_OFFSET: u16 = 60;

/// Everything about the cluster except its pids.
pub fn plan(options: &Options, logging: &Logging) -> anyhow::Result<Manifest> {
    let program = std::env::current_exe()?.display().to_string();
    let authority = options
        .tls
        .then(|| Authority::open_or_create(&options.data_dir.join("pki")))
        .transpose()?;
    let issue = |subject: &Subject| {
        authority
            .as_ref()
            .map(|authority| authority.issue(subject))
            .transpose()
    };
    let denied = options.data_dir.join(DENIED_FILE_NAME);
    if options.tls {
        std::fs::File::options()
            .append(true)
            .create(true)
            .open(&denied)?;
    }
    let hosts = ["127.0.0.1".to_owned(), "localhost".to_owned()];
    let url = |address: &str| format!("{}://{address}", if options.tls { "https" } else { "http" });
    let process = |subject: Subject, arguments: &[&str], extra: &[String]| {
        let mut argv = vec![program.clone()];
        argv.extend(arguments.iter().map(ToString::to_string));
        argv.extend(issue(&subject)?.unwrap_or_default().flags());
        let has_own =
            |flag: &String| flag.starts_with("--denied") || flag.starts_with("--kubeconfig");
        if options.tls && !extra.iter().any(has_own) {
            argv.push(format!("--denied={}", denied.display()));
        }
        argv.extend(logging.flags());
        argv.extend(with_absolute_paths(arguments[0], extra)?);
        let log = options.data_dir.join(format!("logs/{}.log", subject.name));
        anyhow::Ok(Process {
            name: subject.name,
            pid: 0,
            argv,
            log,
        })
    };

    let administrator = issue(&Subject::client("admin", &[Role::Admin]))?.and_then(Credentials::of);
    let mut manifest = Manifest {
        administrator,
        ..Manifest::default()
    };

    let stores = (0..options.stores).map(|index| {
        Ok((
            format!("store-{}", index + 1),
            free_address(options.base_port + index)?,
        ))
    });
    let stores: Vec<_> = stores.collect::<anyhow::Result<_>>()?;
    let members: Vec<_> = stores
        .iter()
        .map(|(name, address)| format!("{name}={}", url(address)))
        .collect();
    let first_revision = options.first_revision.first_revision;
    let mut store_flags = options.store_arg.clone();
    store_flags.extend(first_revision.map(|revision| format!("--first-revision={revision}")));
    for (name, address) in &stores {
        let data_dir = options.data_dir.join(name);
        let arguments = [
            "store",
            "--name",
            name,
            "--listen",
            address,
            "--members",
            &members.join(","),
            "--data-dir",
            &data_dir.display().to_string(),
        ];
        let process = process(Subject::store(name, &hosts), &arguments, &store_flags)?;
        manifest.stores.push(Store {
            endpoint: url(address),
            data_dir,
            process,
        });
    }

    let limits = options.data_dir.join(LIMITS_FILE_NAME);
    let limits = format!("--limits={}", limits.display());
    let has_own_limits = (options.cache_arg.iter())
        .any(|flag| flag.starts_with("--limits") || flag.starts_with("--kubeconfig"));
    let allows_writes = !options.tls
        && !(options.cache_arg.iter()).any(|flag| flag.starts_with("--anonymous-writes"));
    let mut full_caches = Vec::new();
    for nth in 0..options.caches + options.edges {
        let address = |offset, index| free_address(options.base_port + offset + index);
        let edge = nth.checked_sub(options.caches);
        let (name, http, etcd) = match edge {
            Some(index) => (
                format!("edge-{}", index + 1),
                address(EDGE_OFFSET, index)?,
                None,
            ),
            None => (
                format!("cache-{}", nth + 1),
                address(CACHE_HTTP_OFFSET, nth)?,
                Some(address(CACHE_ETCD_OFFSET, nth)?),
            ),
        };
        // Each cache lists a different member first, so that their watches spread out.
        let mut upstream = manifest.endpoints();
        upstream.rotate_left(usize::from(nth % options.stores));
        let (upstream, to_ask) = (upstream.join(","), full_caches.join(","));
        let mut arguments = vec!["cache", "--upstream", &upstream, "--listen", &http];
        arguments.extend((!has_own_limits).then_some(&*limits));
        arguments.extend(allows_writes.then_some("--anonymous-writes=local"));
        match &etcd {
            Some(etcd) => {
                arguments.extend(["--etcd-listen", etcd]);
                full_caches.push(url(&http));
            }
            None => arguments.extend(["--edge", "--full-caches", &to_ask]),
        }
        let process = process(
            Subject::cache(&name, &hosts),
            &arguments,
            &options.cache_arg,
        )?;
        manifest.caches.push(Cache {
            http: url(&http),
            etcd: etcd.as_deref().map(url),
            edge: edge.is_some(),
            process,
        });
    }
    Ok(manifest)
}

/// A node's command line must work from any directory.
fn with_absolute_paths(subcommand: &str, arguments: &[String]) -> anyhow::Result<Vec<String>> {
    let mut root = Cli::command();
    root.build();
    let node = root.find_subcommand(subcommand).expect("it is a server");
    let takes_path = |flag: &str| {
        let named = |known: &&clap::Arg| {
            known
                .get_long()
                .is_some_and(|long| flag.strip_prefix("--") == Some(long))
        };
        let known = node.get_arguments().find(named);
        known.is_some_and(|known| known.get_value_parser().type_id() == TypeId::of::<PathBuf>())
    };
    let absolute = |path| anyhow::Ok(std::path::absolute(path)?.display().to_string());
    let before = [""].into_iter().chain(arguments.iter().map(String::as_str));
    let rewrite = |(before, argument): (&str, &String)| match argument.split_once('=') {
        _ if takes_path(before) => absolute(argument.clone()),
        Some((flag, path)) if takes_path(flag) => Ok(format!("{flag}={}", absolute(path.into())?)),
        _ => Ok(argument.clone()),
    };
    before.zip(arguments).map(rewrite).collect()
}

/// Checked first, or another cluster on the same port could pass for ours being ready.
fn free_address(port: u16) -> anyhow::Result<String> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
        .with_context(|| format!("cannot use port {port} (choose another --base-port)"))?;
    Ok(format!("127.0.0.1:{port}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_paths_are_made_absolute() {
        let given = "--collections=a.toml --prefix=b/ --config c=d.toml --ca=/e --insecure";
        let given: Vec<_> = given.split(' ').map(String::from).collect();
        let here = std::env::current_dir().unwrap().display().to_string();
        assert_eq!(
            with_absolute_paths("cache", &given).unwrap().join(" "),
            format!(
                "--collections={here}/a.toml --prefix=b/ --config {here}/c=d.toml --ca=/e --insecure"
            )
        );
    }
}
