//! Rewrites the rare object that cannot be served as it is stored: one that repeats a member we
//! read, leaves a required one blank, or is not valid Unicode.
//!
//! Parsers disagree about repeated members: some keep the last, Go merges them. Served as stored,
//! such an object could show a client other labels, or another revision, than it was selected by.

use std::collections::BTreeMap;

use super::paths::{PathTree, Role};
use super::scanner::{Scan, Scanner};
use crate::decoded::Defect;

/// The valid JSON object that starts `bytes`, with only the last of each repeated member, and
/// without the member `left_out`.
pub(super) fn repair(bytes: &[u8], tree: &PathTree, left_out: Option<&[u8]>) -> Scan<Vec<u8>> {
    let mut members = BTreeMap::new();
    Scanner::new(bytes).object(|scanner, name| -> Scan {
        members.insert(name, &bytes[scanner.value()?]);
        Ok(())
    })?;

    let mut out = vec![b'{'];
    for (name, raw) in members {
        let node = tree.child(&name);
        if node.is_some_and(|node| node.is_blank(raw)) || left_out == Some(&name) {
            continue;
        }
        if out.len() > 1 {
            out.push(b',');
        }
        super::write(&mut out, &String::from_utf8_lossy(&name));
        out.push(b':');
        match node.filter(|node| node.role == Role::Labels || !node.children.is_empty()) {
            Some(node) if raw.starts_with(b"{") => out.extend(repair(raw, node, None)?),
            _ => out.extend_from_slice(raw),
        }
    }
    out.push(b'}');
    Ok(out)
}

/// Replaces each byte that is not UTF-8, and each escaped half of a surrogate pair, with U+FFFD.
/// That is how kube-apiserver reads them, and stricter clients than Go's would refuse them.
pub(super) fn mend_unicode(value: &[u8]) -> Vec<u8> {
    let mut mended = lossy(value).into_bytes();
    let mut at = 0;
    while let Some(distance) = mended
        .get(at..)
        .and_then(|rest| memchr::memchr(b'\\', rest))
    {
        let mut scanner = Scanner::new(&mended);
        at += distance;
        scanner.at = at;
        match scanner.escape() {
            Ok(()) => at = scanner.at,
            Err(Defect::Unicode(_)) => mended[at..at + 6].copy_from_slice(br"\ufffd"),
            Err(_) => at += 2,
        }
    }
    mended
}

/// `bytes` with U+FFFD for each byte that is not UTF-8, where Rust would put one for several.
pub(super) fn lossy(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        text.push_str(chunk.valid());
        text.extend(chunk.invalid().iter().map(|_| char::REPLACEMENT_CHARACTER));
    }
    text
}
