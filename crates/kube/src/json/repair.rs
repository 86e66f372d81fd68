//! Rewrites the rare object that repeats a member we read, or leaves a required one blank.
//!
//! Parsers disagree about repeated members: some keep the last, Go merges them. Served as stored,
//! such an object could show a client other labels, or another revision, than it was selected by.

use std::collections::BTreeMap;

use super::paths::{PathTree, Role};
use super::scanner::{Scan, Scanner};

/// The valid JSON object that starts `bytes`, with only the last of each repeated member.
pub(super) fn repair(bytes: &[u8], tree: &PathTree) -> Scan<Vec<u8>> {
    let mut members = BTreeMap::new();
    Scanner::new(bytes).object(|scanner, name| {
        members.insert(name, &bytes[scanner.value()?]);
        Ok(())
    })?;

    let mut out = vec![b'{'];
    for (name, raw) in members {
        let node = tree.child(&name);
        if node.is_some_and(|node| node.is_blank(raw)) {
            continue;
        }
        if out.len() > 1 {
            out.push(b',');
        }
        super::write(&mut out, &String::from_utf8_lossy(&name));
        out.push(b':');
        match node.filter(|node| node.role == Role::Labels || !node.children.is_empty()) {
            Some(node) if raw.starts_with(b"{") => out.extend(repair(raw, node)?),
            _ => out.extend_from_slice(raw),
        }
    }
    out.push(b'}');
    Ok(out)
}
