//! `tidemark certs`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, anyhow, bail, ensure};
use serde_json::json;
use tidemark_net::Role;
use tidemark_net::pki::{Authority, Subject};

const SERVING_NAME: &str = "tidemark-serving";

#[derive(clap::Args)]
pub struct Options {
    /// Directory of the authority (ca.crt, ca.key) and of what it issues (NAME.crt, NAME.key)
    #[arg(long, default_value = "pki")]
    dir: PathBuf,
    /// A member of the store, and the names or addresses that it is reached at
    #[arg(long, value_name = "NAME=HOST,..", value_parser = server)]
    store: Vec<Server>,
    /// A cache, and the names or addresses that it is reached at, the balancer's included
    #[arg(long, value_name = "NAME=HOST,..", value_parser = server)]
    cache: Vec<Server>,
    /// Issue tidemark-serving.crt, which can only serve, for the hosts in this certificate, such as
    /// kubeadm's apiserver.crt. Its P-256 key makes a handshake cheaper than an RSA key does
    // A restart under 400 nodes took the caches 6.0 core-seconds with it, and 8.7 with an RSA key. It
    // is off because it needs a certificate to copy the hosts from. Use it for caches in front of
    // kubeadm's kube-apiserver. See journal/handshakes.md.
    #[arg(long, value_name = "FILE")]
    serving_like: Option<PathBuf>,
    /// Issue a certificate with no rights, with which a cache asks kube-apiserver whether it still
    /// trusts this authority. --serving-like does that too
    #[arg(long, help_heading = crate::config::REQUEST)]
    probe: bool,
    /// A client that may do everything
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = name)]
    admin: Vec<String>,
    /// A client that may read and write
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = name)]
    writer: Vec<String>,
    /// A client that may read
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = name)]
    reader: Vec<String>,
    /// A node's agent, which may read its own objects and the shared collections, and write as their owner-writes says
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = name)]
    node: Vec<String>,
    /// A client that may read /metrics and run `tidemark top`, but reads no object, such as Prometheus
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = name)]
    monitor: Vec<String>,
    /// Grant secrets to this command's readers and writers
    #[arg(long, help_heading = crate::config::REQUEST)]
    secrets: bool,
    /// Also write NAME.kubeconfig for each client, with this URL of a cache or of their balancer, and a second tenant's path
    #[arg(long, value_name = "URL", help_heading = crate::config::REQUEST, value_parser = https_url)]
    server: Option<String>,
    /// Also replace files that the new certificates do not merely renew
    // It is off because a replaced key is lost for good. Turn it on to change a name's roles or to drop
    // a host. See journal/safe-defaults.md.
    #[arg(long, help_heading = crate::config::REQUEST)]
    overwrite: bool,
    /// Days until the certificates expire
    #[arg(long, default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..=3650))]
    days: u32,
}

#[derive(Clone)]
struct Server {
    name: String,
    hosts: Vec<String>,
}

fn name(text: &str) -> anyhow::Result<String> {
    ensure!(!text.trim().is_empty(), "a name is empty");
    Ok(text.trim().to_owned())
}

fn https_url(text: &str) -> anyhow::Result<String> {
    let (origin, path) = text.split_at(text.find("/tenants/").unwrap_or(text.len()));
    let url = tidemark_net::parse_url(origin)?;
    ensure!(
        url.starts_with("https://"),
        "a certificate is of use only with https://"
    );
    Ok(url + path.trim_end_matches('/'))
}

/// It names the files beside it, so that the four can be copied to the client's machine together.
fn kubeconfig(server: &str, client: &Subject) -> String {
    let (name, stem) = (&client.name, client.file_stem());
    let user =
        json!({"client-certificate": format!("{stem}.crt"), "client-key": format!("{stem}.key")});
    let cluster = json!({"server": server, "certificate-authority": "ca.crt"});
    crate::kubeconfig::render(&[("tidemark", cluster)], name, user)
}

/// `$KUBECONFIG` is a list with colons, so no name in it can have one.
fn kubeconfig_name(client: &Subject) -> String {
    format!("{}.kubeconfig", client.file_stem().replace(':', "-"))
}

/// Whether `file` uses the key of `client`. kubectl may have rewritten it as YAML.
fn is_kubeconfig_of(file: &std::path::Path, client: &Subject) -> bool {
    let key = format!("{}.key", client.file_stem());
    std::fs::read_to_string(file).is_ok_and(|text| {
        text.contains(&json!(key).to_string()) || text.contains(&format!("client-key: {key}\n"))
    })
}

fn server(text: &str) -> anyhow::Result<Server> {
    let (server, hosts) = text
        .split_once('=')
        .context("expected NAME=HOST[,HOST..]")?;
    let hosts: Vec<_> = hosts
        .split(',')
        .map(|host| host.trim().trim_matches(['[', ']']).to_owned())
        .collect();
    for host in &hosts {
        let is_name = !host.is_empty() && !host.contains([':', '/', ' ']);
        ensure!(
            is_name || host.parse::<std::net::IpAddr>().is_ok(),
            "{host:?} is no host name or address: leave out the scheme and port"
        );
    }
    Ok(Server {
        name: name(server)?,
        hosts,
    })
}

pub fn run(options: Options) -> anyhow::Result<()> {
    let grantees = [&options.admin, &options.writer, &options.reader];
    ensure!(
        !options.secrets || grantees.iter().any(|names| !names.is_empty()),
        "--secrets would grant nothing: it applies only to --reader and --writer"
    );
    let client = |role| {
        let roles = if options.secrets {
            vec![role, Role::Secrets]
        } else {
            vec![role]
        };
        move |name: &String| Subject::client(name, &roles)
    };
    let serving = options.serving_like.as_ref().map(|model| {
        // A bare name may mean a file beside the authority.
        let beside = Some(options.dir.join(model)).filter(|it| !model.exists() && it.exists());
        Subject::serving_like(SERVING_NAME, beside.as_ref().unwrap_or(model), &options.dir)
    });
    let probe = (options.probe || serving.is_some()).then(|| Subject::probe(&options.dir));
    let subjects = (serving.transpose()?.into_iter())
        .chain(probe.transpose()?)
        .chain(
            options
                .store
                .iter()
                .map(|store| Subject::store(&store.name, &store.hosts)),
        )
        .chain(
            options
                .cache
                .iter()
                .map(|cache| Subject::cache(&cache.name, &cache.hosts)),
        )
        .chain(options.admin.iter().map(client(Role::Admin)))
        .chain(options.writer.iter().map(client(Role::Writer)))
        .chain(options.reader.iter().map(client(Role::Reader)))
        .chain((options.monitor.iter()).map(|name| Subject::client(name, &[Role::Monitor])))
        .chain(options.node.iter().map(|name| Subject::node(name)));
    let subjects: Vec<_> = subjects
        .map(|subject| Subject {
            valid_days: options.days,
            ..subject
        })
        .collect();
    let mut names = std::collections::BTreeSet::new();
    for subject in &subjects {
        ensure!(
            names.insert(subject.file_stem()),
            "{} is named twice, and one certificate would replace the other",
            subject.file_stem()
        );
    }

    let _lock = Authority::lock(&options.dir)?;
    // All are checked first, so that a refusal leaves every file as it was.
    if !options.overwrite {
        Authority::check_is_not_missing(&options.dir)
            .map_err(|why| anyhow!("{why:#}, or give --overwrite to make a new authority"))?;
    }
    let mut replaced = String::new();
    let mut kubeconfigs = std::collections::BTreeSet::new();
    for subject in &subjects {
        let [cert, key] = subject.files(&options.dir)?;
        if options.server.is_some() && subject.hosts.is_empty() {
            let file = options.dir.join(kubeconfig_name(subject));
            ensure!(
                kubeconfigs.insert(file.clone()),
                "two names would share {}: choose another for one",
                file.display()
            );
            ensure!(
                options.overwrite || !file.exists() || is_kubeconfig_of(&file, subject),
                "{} does not use {}, so this is no renewal: choose another name, or give --overwrite to replace it",
                file.display(),
                key.display()
            );
        }
        let renewal = match (cert.exists(), key.exists()) {
            (false, false) => continue,
            (false, true) => Err(anyhow!("{} has no certificate beside it", key.display())),
            (true, _) => subject.check_renews(&cert),
        };
        let action = match renewal {
            Ok(()) => "renewed",
            Err(_) if options.overwrite => "overwrote",
            Err(why) => bail!(
                "{why:#}, so this is no renewal: choose another name, or give --overwrite to replace the files of {}",
                subject.name
            ),
        };
        replaced += &format!("{action} {} and {}\n", cert.display(), key.display());
    }

    let authority = Authority::open_or_create(&options.dir)?;
    // Printed last, since a closed pipe ends the command as a success.
    let mut report = format!("authority: {}\n", options.dir.join("ca.crt").display());
    for subject in &subjects {
        let flags = authority.issue(subject)?.flags();
        report += &format!("{}: {}\n", subject.name, flags.join(" "));
        if let Some(server) = options.server.as_ref().filter(|_| subject.hosts.is_empty()) {
            let path = options.dir.join(kubeconfig_name(subject));
            let written = std::fs::write(&path, kubeconfig(server, subject));
            written.with_context(|| format!("cannot write {}", path.display()))?;
            report += &format!("{}: --kubeconfig {}\n", subject.name, path.display());
        }
    }
    std::io::stderr().write_all(replaced.as_bytes())?;
    Ok(std::io::stdout().write_all(report.as_bytes())?)
}
