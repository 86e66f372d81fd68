//! A kubeconfig with one context for each cache.

use serde_json::json;

use crate::manifest::Manifest;

/// The file is JSON, which every YAML reader accepts.
pub fn render(manifest: &Manifest) -> String {
    let administrator = manifest.administrator.as_ref();
    let (mut clusters, mut contexts) = (Vec::new(), Vec::new());
    for cache in &manifest.caches {
        let name = &cache.process.name;
        let mut cluster = json!({"server": cache.http});
        if let Some(files) = administrator {
            cluster["certificate-authority"] = json!(files.ca);
        }
        clusters.push(json!({"name": name, "cluster": cluster}));
        contexts.push(json!({"name": name, "context": {"cluster": name, "user": "admin"}}));
    }
    let user = administrator.map_or(
        json!({}),
        |files| json!({"client-certificate": files.cert, "client-key": files.key}),
    );
    let config = json!({
        "apiVersion": "v1",
        "kind": "Config",
        "clusters": clusters,
        "contexts": contexts,
        "current-context": manifest.caches.first().map_or("", |cache| &cache.process.name),
        "users": [{"name": "admin", "user": user}],
    });
    format!("{config:#}\n")
}
