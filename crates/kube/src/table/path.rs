//! The path of a column. Unlike a field's, it may pick one item of a list, as JSONPath does.

use serde_json::Value;

use super::items;
use crate::member_path;

enum Step<'a> {
    Members(&'a str),
    /// `[0]`
    Index(usize),
    /// `[?(@.type=="Ready")]`
    FirstWith {
        path: &'a str,
        text: &'a str,
    },
}

pub(crate) fn check(path: &str) -> Result<(), String> {
    steps(path).map(drop)
}

/// Null if there is nothing at `path`, which has passed [`check`].
pub(super) fn find<'a>(object: &'a Value, path: &str) -> &'a Value {
    let member = |value: &'a Value, path| {
        let names = member_path::names(path);
        names.iter().fold(value, |value, name| &value[name])
    };
    let take = |value: &'a Value, step| match step {
        Step::Members(path) => member(value, path),
        Step::Index(index) => &value[index],
        Step::FirstWith { path, text } => {
            let found = items(value).iter().find(|it| member(it, path) == text);
            found.unwrap_or(&Value::Null)
        }
    };
    steps(path).into_iter().flatten().fold(object, take)
}

fn steps(mut rest: &str) -> Result<Vec<Step<'_>>, String> {
    let mut steps = Vec::new();
    loop {
        let (members, bracketed) = rest.split_once('[').unzip();
        let members = members.unwrap_or(rest);
        member_path::check(members)?;
        steps.push(Step::Members(members));
        let Some(bracketed) = bracketed else {
            return Ok(steps);
        };
        let parts = bracketed.split_once(']');
        let Some((step, after)) = parts.and_then(|(inside, after)| Some((item(inside)?, after)))
        else {
            return Err(r#"a path can pick an item only as [0] or [?(@.type=="Ready")] do"#.into());
        };
        steps.push(step);
        if after.is_empty() {
            return Ok(steps);
        }
        rest = after.strip_prefix('.').unwrap_or(after);
    }
}

fn item(inside: &str) -> Option<Step<'_>> {
    let Some(filter) = inside.strip_prefix("?(@.") else {
        return inside.parse().ok().map(Step::Index);
    };
    let (path, quoted) = filter.strip_suffix(')')?.split_once("==")?;
    let (path, quotes) = (path.trim(), ['"', '\'']);
    let text = quoted.trim().strip_prefix(quotes)?.strip_suffix(quotes)?;
    member_path::check(path).ok()?;
    Some(Step::FirstWith { path, text })
}
