//! Writes kubeconfig files. They are JSON, which every YAML reader accepts.

use serde_json::{Value, json};

use crate::cli::{Cli, Command};
use crate::manifest::{Cache, Manifest};

/// The file of `tidemark up`, with one context for each cache.
pub fn of_administrator(manifest: &Manifest) -> String {
    let administrator = manifest.administrator.as_ref();
    let clusters = manifest.caches.iter().map(|cache| {
        let mut cluster = json!({"server": server_of(cache)});
        if let Some(files) = administrator {
            cluster["certificate-authority"] = json!(files.ca);
        }
        (cache.process.name.as_str(), cluster)
    });
    let user = administrator.map_or(
        json!({}),
        |files| json!({"client-certificate": files.cert, "client-key": files.key}),
    );
    render(&Vec::from_iter(clusters), "admin", user)
}

/// Where a cache that is running serves the Kubernetes API.
fn server_of(cache: &Cache) -> String {
    match Cli::of_child(&cache.process.argv).map(|cli| cli.command) {
        Ok(Command::Cache(options)) => [&cache.http, options.tenant_path().as_str()].concat(),
        _ => cache.http.clone(),
    }
}

/// One context for each of the named `clusters`. The first is the current one.
pub fn render(clusters: &[(&str, Value)], user_name: &str, user: Value) -> String {
    let context =
        |(name, _): &(_, _)| json!({"name": name, "context": {"cluster": name, "user": user_name}});
    let cluster = |(name, cluster): &(_, _)| json!({"name": name, "cluster": cluster});
    let config = json!({
        "apiVersion": "v1",
        "kind": "Config",
        "clusters": Vec::from_iter(clusters.iter().map(cluster)),
        "contexts": Vec::from_iter(clusters.iter().map(context)),
        "current-context": clusters.first().map_or("", |(name, _)| name),
        "users": [{"name": user_name, "user": user}],
    });
    format!("{config:#}\n")
}
