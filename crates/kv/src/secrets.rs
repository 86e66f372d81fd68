//! Which keys hold Kubernetes secrets.

use std::sync::LazyLock;

use tidemark_history::KeyRange;

/// Only a caller with the grant for secrets may touch these keys. The catalog of collections guards
/// the same prefix over HTTP.
pub static SECRETS: LazyLock<KeyRange> = LazyLock::new(|| KeyRange::prefix(b"/registry/secrets/"));
