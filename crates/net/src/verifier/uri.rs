//! Finds the host in a certificate's URI, and refuses the URIs that Go's `net/url` does.
//!
//! Libraries follow other standards: they mend a backslash or a space, or refuse what Go takes.

use std::net::Ipv6Addr;

use percent_encoding::percent_decode_str;

const HOST_MARKS: &str = "-._~!$&'()*+,;=:]<>\"";

/// Empty if the URI has no host, and `None` if it is malformed. An escaped host that is not ASCII counts as that.
pub fn host_and_port(uri: &str) -> Option<&str> {
    let (uri, fragment) = uri.split_once('#').unwrap_or((uri, ""));
    if uri.bytes().any(|byte| byte.is_ascii_control()) || !has_sound_escapes(fragment) {
        return None;
    }
    let before_query = uri.split('?').next()?;
    let (scheme, rest) = match before_query.split_once(':') {
        Some((scheme, rest)) if !scheme.contains('/') => {
            let is_sound = scheme.starts_with(|first: char| first.is_ascii_alphabetic());
            (is_sound && consists_of(scheme, "+-.")).then_some((scheme, rest))?
        }
        _ => ("", before_query),
    };
    if !scheme.is_empty() && !rest.starts_with('/') {
        return Some("");
    }
    let authority = rest.strip_prefix("//").unwrap_or("").split('/').next()?;
    let (user, host) = authority.rsplit_once('@').unwrap_or(("", authority));
    let is_sound = has_sound_escapes(rest)
        && consists_of(user, "-._:~!$&'()*+,;=%@")
        && is_sound_host(host, scheme);
    is_sound.then_some(host)
}

fn is_sound_host(host: &str, scheme: &str) -> bool {
    let is_port = |port: &str| port.bytes().all(|byte| byte.is_ascii_digit());
    if let Some(literal) = host.strip_prefix('[') {
        return literal.rsplit_once(']').is_some_and(|(address, rest)| {
            let (address, zone) =
                (address.split_once("%25")).map_or((address, None), |(it, zone)| (it, Some(zone)));
            address.parse::<Ipv6Addr>().is_ok()
                && zone.is_none_or(is_sound_zone)
                && (rest.is_empty() || rest.strip_prefix(':').is_some_and(is_port))
        });
    }
    // Other schemes may list several hosts, each with its port.
    let split = match ["http", "https"].contains(&&*scheme.to_ascii_lowercase()) {
        true => host.split_once(':'),
        false => host.rsplit_once(':'),
    };
    split.is_none_or(|(_, port)| is_port(port))
        && consists_of(&host.replace("%25", "-"), HOST_MARKS)
}

/// The zone of an IPv6 address may escape what a host may hold.
fn is_sound_zone(zone: &str) -> bool {
    let decoded = percent_decode_str(zone).decode_utf8_lossy();
    !zone.is_empty()
        && !zone.contains('[')
        && consists_of(&decoded.replace(['%', '['], "-"), HOST_MARKS)
}

/// Whether `text` has only letters, digits and these `marks`.
fn consists_of(text: &str, marks: &str) -> bool {
    (text.chars()).all(|it| it.is_ascii_alphanumeric() || marks.contains(it))
}

fn has_sound_escapes(text: &str) -> bool {
    let is_escape = |rest: &str| rest.bytes().take(2).filter(u8::is_ascii_hexdigit).count() == 2;
    text.split('%').skip(1).all(is_escape)
}
