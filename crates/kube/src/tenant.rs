//! The path under which a tenant's caches serve the Kubernetes API.
//!
//! Tenants share the store's revisions, so a revision does not say whose list it came from. The
//! request has to, or a client that is led to another tenant's cache would resume there.

use crate::Status;
use crate::own_keys::normal_prefix;

/// The tenant that needs no `--tenant`, and has no path.
pub const FIRST_TENANT: &str = "/registry/";
const TENANTS: &str = "/tenants";
/// How the paths of the Kubernetes API begin. Anything else after a tenant's path is taken for the
/// rest of a longer tenant's, as `/tenants/team/a` is at a cache of `/team/`.
const API_ROOTS: [&str; 5] = ["", "api", "apis", "openapi", "version"];

/// What a tenant's clients add to a cache's URL, such as `/tenants/blue`. It is empty for the first tenant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TenantPath(String);

impl TenantPath {
    /// No two tenants get the same. A prefix that clients would escape or tidy up is written in hex.
    pub fn of(tenant: &str) -> Self {
        let tenant = normal_prefix(tenant);
        let name = tenant.trim_end_matches('/');
        let is_plain = |segment: &str| {
            let is_safe = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
            !matches!(segment, "" | "." | "..") && segment.chars().all(is_safe)
        };
        Self(match name.strip_prefix('/') {
            _ if tenant == FIRST_TENANT => String::new(),
            Some(segments) if segments.split('/').all(is_plain) => format!("{TENANTS}{name}"),
            _ => {
                let hex = String::from_iter(tenant.bytes().map(|byte| format!("{byte:02x}")));
                format!("{TENANTS}/~{hex}")
            }
        })
    }

    /// It has no slash at its end.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The rest of a request's `path`, if the request is meant for this tenant.
    pub fn strip<'a>(&self, path: &'a str) -> Result<&'a str, Status> {
        let is_own = |rest: &&str| match self.0.is_empty() {
            true => below(rest, TENANTS).is_none(),
            false => API_ROOTS.contains(&rest.split('/').nth(1).unwrap_or_default()),
        };
        let rest = match self.0.is_empty() {
            true => Some(path),
            false => below(path, &self.0),
        };
        (rest.filter(is_own)).ok_or_else(|| Status::other_tenant(&self.0))
    }
}

fn below<'a>(path: &'a str, directory: &str) -> Option<&'a str> {
    match path.strip_prefix(directory)? {
        "" => Some("/"),
        rest => rest.starts_with('/').then_some(rest),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_tenant_takes_its_own_requests_and_no_others() {
        let tenants = [
            ("/registry", ""),
            ("/blue/", "/tenants/blue"),
            ("/blue2", "/tenants/blue2"),
            ("/blue/navy/", "/tenants/blue/navy"),
            ("/registry/blue/", "/tenants/registry/blue"),
            ("blue/", "/tenants/~626c75652f"),
            ("/a/../blue/", "/tenants/~2f612f2e2e2f626c75652f"),
            ("/a b/", "/tenants/~2f6120622f"),
            ("/", "/tenants/~2f"),
        ];
        for (tenant, own) in tenants {
            let path = TenantPath::of(tenant);
            assert_eq!(path.as_str(), own);
            for rest in ["/", "/version", "/api/v1/pods", "/apis", "/openapi/v3"] {
                for (_, asked) in tenants {
                    let request = format!("{asked}{rest}");
                    let expected = if asked == own { Ok(rest) } else { Err(421) };
                    let outcome = path.strip(&request).map_err(|it| it.code);
                    assert_eq!(outcome, expected, "{request} at {tenant}");
                }
            }
        }
    }
}
