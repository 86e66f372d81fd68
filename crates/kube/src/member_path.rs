//! The path of one member of an object, such as `spec.nodeName`.

/// Paths become trees, which are walked and freed by recursion. A holder of slices can name any path.
const MAX_NAMES: usize = 128;

/// `path` without what kubectl and CRDs write around one, as in `{.spec.nodeName}`.
pub(crate) fn bare(path: &str) -> &str {
    let unwrapped = path.strip_prefix('{').and_then(|it| it.strip_suffix('}'));
    let path = unwrapped.unwrap_or(path);
    let unrooted = path.strip_prefix("$.").or(path.strip_prefix('.'));
    unrooted.unwrap_or(path)
}

/// The names along a bare path. As in kubectl, `\.` is a dot within a name.
pub(crate) fn names(path: &str) -> Vec<String> {
    let mut names: Vec<String> = Vec::new();
    for part in path.split('.') {
        match names.last_mut().filter(|last| last.ends_with('\\')) {
            Some(last) => last.replace_range(last.len() - 1.., &format!(".{part}")),
            None => names.push(part.to_owned()),
        }
    }
    names
}

/// Refuses a bare path that is written in some other notation, and so would silently find nothing.
pub(crate) fn check(path: &str) -> Result<(), String> {
    let names = names(path);
    if names.len() > MAX_NAMES {
        return Err(format!("paths may have at most {MAX_NAMES} names"));
    }
    let is_odd = |name: &String| {
        name.is_empty() || name.contains(|c: char| c.is_whitespace() || "[]{}*,=!\\'\"".contains(c))
    };
    if names.iter().any(is_odd) || names[0].contains(['$', '/']) {
        return Err(format!(
            "{path:?} must be member names joined by dots, like spec.nodeName"
        ));
    }
    if names.len() > 3 && names[0] == "metadata" && matches!(&*names[1], "annotations" | "labels") {
        return Err(format!(
            "{path:?} leads into a text: write each dot within its key as \\."
        ));
    }
    Ok(())
}
