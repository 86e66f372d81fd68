//! Which keys hold Kubernetes secrets.

use std::sync::LazyLock;

use tidemark_history::KeyRange;

/// Where kube-apiserver keeps them.
pub const SECRETS_PREFIX: &[u8] = b"/registry/secrets/";

/// Only a caller with the grant for secrets may touch these keys. The catalog of collections guards
/// the same prefix over HTTP.
pub static SECRETS: LazyLock<KeyRange> = LazyLock::new(|| KeyRange::prefix(SECRETS_PREFIX));
