//! Reads the current context of a kubeconfig file, as kubectl does.
//!
//! No error quotes the file, since any part of it may be a key or a token in the wrong place.

use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::Value;
use serde_saphyr::DuplicateKeyPolicy;
use tidemark_net::PemFile;

const CLIENT_CERTIFICATE: &str = "client-certificate";
const SERVICE_ACCOUNT: &str = "/var/run/secrets/kubernetes.io/serviceaccount";

/// Where kube-apiserver is and who we are there, with every file that it names read.
#[derive(PartialEq, Eq)]
pub struct Kubeconfig {
    path: String,
    pub server: String,
    /// The name to expect in the server's certificate, if not its address.
    pub server_name: Option<String>,
    pub authority: PemFile,
    /// A certificate and its key.
    pub certificate: Option<[PemFile; 2]>,
    pub token: Option<String>,
}

impl Kubeconfig {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let parse = || Self::parse(&std::fs::read(path)?, path);
        parse().with_context(|| format!("cannot use --kubeconfig {}", path.display()))
    }

    /// What the kubelet gives a pod. It renews the token in its file.
    pub fn of_pod() -> anyhow::Result<Self> {
        let variable = |name| std::env::var(name).ok().filter(|it| !it.is_empty());
        let (host, port) = (variable("KUBERNETES_SERVICE_HOST")
            .zip(variable("KUBERNETES_SERVICE_PORT")))
        .context("outside a pod, --upstream or --kubeconfig is required")?;
        let file = |name| Path::new(SERVICE_ACCOUNT).join(name);
        let token = std::fs::read_to_string(file("token")).with_context(|| {
            format!("with no --upstream or --kubeconfig, the cache needs its pod's token in {SERVICE_ACCOUNT}")
        })?;
        Ok(Self {
            path: SERVICE_ACCOUNT.into(),
            server: match host.contains(':') {
                true => format!("https://[{host}]:{port}"),
                false => format!("https://{host}:{port}"),
            },
            server_name: None,
            authority: PemFile::read(&file("ca.crt"))?,
            certificate: None,
            token: Some(token.trim().into()),
        })
    }

    fn parse(bytes: &[u8], path: &Path) -> anyhow::Result<Self> {
        let file = first_document(bytes)?;
        let context = find(&file, "context", text(&file, "current-context")?)?;
        let context = context.context("it has no current-context")?;
        let cluster = find(&file, "cluster", text(context, "cluster")?)?;
        let cluster = cluster.context("its current context names no cluster")?;
        let user = find(&file, "user", text(context, "user")?)?.unwrap_or(&Value::Null);
        for (entry, field) in [(cluster, "proxy-url"), (user, "as")] {
            ensure!(text(entry, field)?.is_none(), "{field} is not supported");
        }

        let read = |entry, field| {
            let read = |file| std::fs::read(path.with_file_name("").join(file));
            let contents = text(entry, field)?.map(read).transpose();
            contents.with_context(|| format!("cannot read the file that {field} names"))
        };
        let name = path.display().to_string();
        let pem = |entry, field| {
            let contents = match text(entry, &format!("{field}-data"))? {
                Some(data) => Some(
                    (STANDARD
                        .decode(String::from_iter(data.split_whitespace()))
                        .ok())
                    .with_context(|| format!("{field}-data is not base64"))?,
                ),
                None => read(entry, field)?,
            };
            anyhow::Ok(contents.map(|contents| part(&name, field, contents)))
        };
        let certificate = match (pem(user, CLIENT_CERTIFICATE)?, pem(user, "client-key")?) {
            (Some(certificate), Some(key)) => Some([certificate, key]),
            (None, None) => None,
            _ => bail!("client-certificate and client-key go together"),
        };
        let token = match (read(user, "tokenFile"), text(user, "token")?) {
            (Ok(Some(token)), _) => Some(String::from_utf8_lossy(&token).trim().to_owned()),
            (Err(why), None) => return Err(why),
            (_, token) => token.map(str::to_owned),
        };
        if certificate.is_none() && token.is_none() {
            for field in ["exec", "auth-provider", "username"] {
                ensure!(
                    user[field].is_null() || user[field] == "",
                    "{field} is not supported: give a client-certificate, a token, a tokenFile, or no user"
                );
            }
        }
        let server = text(cluster, "server")?.context("its cluster has no server")?;
        Ok(Self {
            server: server.to_owned(),
            // Go takes an address in brackets too.
            server_name: text(cluster, "tls-server-name")?.map(|it| it.trim_matches(['[', ']']).to_owned()),
            authority: pem(cluster, "certificate-authority")?.context(
                "the cluster needs a certificate-authority: insecure-skip-tls-verify is not supported",
            )?,
            certificate,
            token,
            path: name,
        })
    }

    /// Shows in the metrics when its certificates expire.
    pub fn report_expiry(&self) {
        self.authority.report_expiry();
        match &self.certificate {
            Some([certificate, _]) => certificate.report_expiry(),
            // It may have had one before.
            None => part(&self.path, CLIENT_CERTIFICATE, Vec::new()).report_expiry(),
        }
    }
}

fn part(path: &str, field: &str, contents: Vec<u8>) -> PemFile {
    PemFile::new(format!("{path}#{field}"), contents)
}

/// The reader takes UTF-16 too, if it starts with a byte order mark.
fn first_document(mut bytes: &[u8]) -> anyhow::Result<Value> {
    // The library would otherwise keep comments, and refuse a long block of them.
    let options = serde_saphyr::options! {
        duplicate_keys: DuplicateKeyPolicy::LastWins,
        emit_comments: false,
    };
    let first = serde_saphyr::read_with_options(&mut bytes, options).next();
    first
        .context("it is empty")?
        .map_err(|error| match error.location() {
            Some(at) => anyhow!("bad YAML at line {}, column {}", at.line(), at.column()),
            None => anyhow!("it is not YAML"),
        })
}

/// An empty field counts as none.
fn text<'a>(entry: &'a Value, field: &str) -> anyhow::Result<Option<&'a str>> {
    match &entry[field] {
        Value::Null => Ok(None),
        Value::String(text) => Ok(Some(text.as_str()).filter(|text| !text.is_empty())),
        _ => bail!("{field} is not a string"),
    }
}

/// The cluster, context or user of this name. The others are not looked at.
fn find<'a>(file: &'a Value, what: &str, name: Option<&str>) -> anyhow::Result<Option<&'a Value>> {
    let find = |name| {
        let mut entries = file[format!("{what}s")].as_array().into_iter().flatten();
        let found = entries.find(|entry| entry["name"] == name);
        (found.map(|entry| &entry[what]))
            .with_context(|| format!("the {what} that it selects is not among its {what}s"))
    };
    name.map(find).transpose()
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
    tls-server-name: '[fd00::1]'
  name: b
contexts:
- {{name: b, context: {{cluster: b, user: me}}}}
users:
- {{name: me, user: {user}}}"
        );
        Kubeconfig::parse(text.as_bytes(), &directory.join("config"))
    }

    #[test]
    fn the_current_context_is_read_with_files_relative_to_the_kubeconfig() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("token"), "secret\n").unwrap();
        let config = with_user("{tokenFile: token}", directory.path()).unwrap();
        assert_eq!(config.server, "https://10.0.0.1:6443");
        assert_eq!(config.server_name.as_deref(), Some("fd00::1"));
        assert!(config.authority == part(&config.path, "certificate-authority", b"ca".into()));
        assert_eq!(config.token.as_deref(), Some("secret"));
    }

    #[test]
    fn a_long_block_of_comments_is_skipped() {
        let text = format!("users:\n{}- name: me", "# - name: former\n".repeat(100));
        assert_eq!(
            first_document(text.as_bytes()).unwrap()["users"][0]["name"],
            "me"
        );
    }

    #[test]
    fn what_is_not_supported_is_refused_by_name() {
        for (user, name) in [
            ("{exec: {command: aws}}", "exec"),
            ("{token: t, as: bob}", "as is not"),
            ("{client-key-data: Y2E=}", "client-certificate"),
            ("{tokenFile: missing}", "tokenFile"),
        ] {
            let error = with_user(user, Path::new("/nowhere")).err().unwrap();
            assert!(format!("{error:#}").contains(name), "{error:#}");
        }
    }
}
