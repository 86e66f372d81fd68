//! Reads the current context of a kubeconfig file.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Deserialize;

/// Where kube-apiserver is and who we are there, with every file that it names read.
#[derive(Debug, PartialEq, Eq)]
pub struct Kubeconfig {
    pub server: String,
    /// The name to expect in the server's certificate, if not its address.
    pub server_name: Option<String>,
    /// PEM.
    pub authority: Vec<u8>,
    /// The PEM of a certificate and of its key.
    pub certificate: Option<(Vec<u8>, Vec<u8>)>,
    pub token: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct File {
    current_context: Option<String>,
    clusters: Option<Vec<Named<Cluster>>>,
    contexts: Option<Vec<Named<Pairing>>>,
    users: Option<Vec<Named<User>>>,
}

#[derive(Deserialize)]
struct Named<T> {
    name: String,
    #[serde(alias = "cluster", alias = "context", alias = "user")]
    value: T,
}

#[derive(Deserialize)]
struct Pairing {
    cluster: String,
    user: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Cluster {
    server: String,
    tls_server_name: Option<String>,
    certificate_authority: Option<PathBuf>,
    certificate_authority_data: Option<String>,
    proxy_url: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct User {
    client_certificate: Option<PathBuf>,
    client_certificate_data: Option<String>,
    client_key: Option<PathBuf>,
    client_key_data: Option<String>,
    token: Option<String>,
    #[serde(rename = "tokenFile")]
    token_file: Option<PathBuf>,
    #[serde(rename = "as")]
    impersonated: Option<String>,
}

impl Kubeconfig {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let parse = || Self::parse(&std::fs::read_to_string(path)?, path);
        parse().with_context(|| format!("cannot use --kubeconfig {}", path.display()))
    }

    fn parse(text: &str, path: &Path) -> anyhow::Result<Self> {
        let file: File = serde_saphyr::from_str(text)?;
        let current = file.current_context.filter(|name| !name.is_empty());
        let current = current.context("it has no current-context")?;
        let pairing = find(file.contexts, "context", &current)?;
        let cluster = find(file.clusters, "cluster", &pairing.cluster)?;
        let user = find(file.users, "user", &pairing.user)?;
        ensure!(cluster.proxy_url.is_none(), "proxy-url is not supported");
        ensure!(user.impersonated.is_none(), "as is not supported");

        // As in kubectl, data wins over a file, and files are relative to the kubeconfig.
        let load = |data: Option<String>, file: Option<PathBuf>| match (data, file) {
            (Some(data), _) => {
                let data: String = data.split_whitespace().collect();
                STANDARD.decode(data).map(Some).context("bad base64 data")
            }
            (None, Some(file)) => read(&path.with_file_name("").join(file)).map(Some),
            (None, None) => Ok(None),
        };
        let authority = load(
            cluster.certificate_authority_data,
            cluster.certificate_authority,
        )?;
        let certificate = match (
            load(user.client_certificate_data, user.client_certificate)?,
            load(user.client_key_data, user.client_key)?,
        ) {
            (Some(certificate), Some(key)) => Some((certificate, key)),
            (None, None) => None,
            _ => bail!("client-certificate and client-key go together"),
        };
        let token = match load(None, user.token_file)? {
            Some(token) => Some(String::from_utf8(token)?.trim().to_owned()),
            None => user.token,
        };
        ensure!(
            certificate.is_some() || token.is_some(),
            "the user needs a client-certificate, a token or a tokenFile: exec and auth-provider are not supported"
        );
        Ok(Self {
            server: cluster.server,
            server_name: cluster.tls_server_name,
            authority: authority.context(
                "the cluster needs a certificate-authority: insecure-skip-tls-verify is not supported",
            )?,
            certificate,
            token,
        })
    }
}

fn find<T>(entries: Option<Vec<Named<T>>>, what: &str, name: &str) -> anyhow::Result<T> {
    let mut entries = entries.into_iter().flatten();
    let found = entries.find(|entry| entry.name == name);
    found
        .map(|entry| entry.value)
        .with_context(|| format!("it has no {what} named {name:?}"))
}

pub fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_user(user: &str, directory: &Path) -> anyhow::Result<Kubeconfig> {
        let text = format!(
            "apiVersion: v1\nkind: Config\npreferences: {{}}\ncurrent-context: b
clusters:
- name: a
  cluster: {{server: 'https://other'}}
- cluster:
    certificate-authority-data: Y2E=
    server: https://10.0.0.1:6443
  name: b
contexts:
- {{name: b, context: {{cluster: b, user: me}}}}
users:
- {{name: me, user: {user}}}"
        );
        Kubeconfig::parse(&text, &directory.join("config"))
    }

    #[test]
    fn the_current_context_is_read_with_files_relative_to_the_kubeconfig() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("token"), "secret\n").unwrap();
        let config = with_user("{tokenFile: token}", directory.path()).unwrap();
        assert_eq!(config.server, "https://10.0.0.1:6443");
        assert_eq!(config.authority, b"ca");
        assert_eq!(config.token.as_deref(), Some("secret"));
    }

    #[test]
    fn what_is_not_supported_is_refused_by_name() {
        for (user, name) in [
            ("{exec: {command: aws}}", "exec"),
            ("{token: t, as: bob}", "as is not"),
            ("{client-key-data: Y2E=}", "client-certificate"),
            ("{tokenFile: missing}", "missing"),
        ] {
            let error = with_user(user, Path::new("/nowhere")).unwrap_err();
            assert!(format!("{error:#}").contains(name), "{error:#}");
        }
    }
}
