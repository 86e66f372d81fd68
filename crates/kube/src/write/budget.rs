//! The memory that one write may take.
//!
//! Parsed JSON takes 1 to 100 times its length, and a patch or a default can multiply that. So each
//! step pays for what it builds before it builds it. Nothing is refunded, so this bounds time as well.

use serde_json::Value;

use crate::decoded::Defect;
use crate::json::Scanner;
use crate::status::Status;

/// The most that one object may take when it is parsed. That is about 60,000 small JSON objects.
const MAX_OBJECT_SIZE: usize = 48 << 20;
/// The largest budget. An update makes up to six copies of its object, and so always fits.
pub const MAX_BUDGET: usize = 320 << 20;

const VALUE_SIZE: usize = size_of::<Value>();
/// A member's share of its map, beside its name and its value.
const MEMBER_SIZE: usize = 64;
/// One node of a `BTreeMap`.
const MAP_SIZE: usize = 640;
/// An empty map allocates nothing, but Go's spelling of a built-in kind gives it members.
const EMPTY_MAP_SIZE: usize = 128;
/// serde_json parses nothing deeper.
pub(super) const MAX_DEPTH: usize = 127;
const SPENT: &str = "the write would take too much memory or time, with its patch and its defaults";

/// The bytes that are left.
#[derive(Clone, Debug)]
pub(crate) struct Budget(pub usize);

impl Budget {
    pub fn spend(&mut self, bytes: usize) -> Result<(), Status> {
        let left = self.0.checked_sub(bytes);
        self.0 = left.ok_or_else(|| Status::too_large(SPENT))?;
        Ok(())
    }

    pub fn copy(&mut self, value: &Value) -> Result<Value, Status> {
        self.spend(size_of_value(value))?;
        Ok(value.clone())
    }

    /// Pays for one more member, without its value, of a map that has `members` so far.
    pub fn add_member(&mut self, name: &str, members: usize) -> Result<(), Status> {
        self.spend(size_of_member(name.len(), members))
    }
}

/// Whether the same write might succeed with a larger [budget](super::Write::budget).
pub fn is_over_budget(refusal: &Status) -> bool {
    refusal.message == SPENT
}

/// Refuses an object of this `size`, unless later writes can afford it.
pub(super) fn check_object_size(size: usize) -> Result<(), Status> {
    match size <= MAX_OBJECT_SIZE {
        true => Ok(()),
        false => Err(Status::too_large(format!(
            "the object has too many values: parsed, it would take over {} MiB",
            MAX_OBJECT_SIZE >> 20
        ))),
    }
}

pub(super) fn size_of_value(value: &Value) -> usize {
    let contents = match value {
        Value::String(text) => text.len(),
        Value::Array(items) => items.iter().map(size_of_value).sum(),
        Value::Object(members) => (members.iter().enumerate())
            .map(|(nth, (name, it))| size_of_member(name.len(), nth) + size_of_value(it))
            .fold(EMPTY_MAP_SIZE, usize::saturating_add),
        _ => 0,
    };
    VALUE_SIZE + contents
}

/// The same for a value that has yet to be parsed. Of invalid JSON it counts what a parser would
/// build before it fails.
pub(super) fn size_of_json(json: &[u8]) -> usize {
    let mut size = 0;
    _ = add_size(&mut Scanner::new(json), 0, &mut size);
    size
}

fn add_size(scanner: &mut Scanner, depth: usize, size: &mut usize) -> Result<(), Defect> {
    *size += VALUE_SIZE;
    match scanner.peek() {
        _ if depth > MAX_DEPTH => Err(Defect::TooDeep),
        b'"' => scanner.text().map(|text| *size += text.len()),
        b'[' => scanner.array(|scanner| add_size(scanner, depth + 1, size)),
        b'{' => {
            let mut members = 0;
            *size += EMPTY_MAP_SIZE;
            scanner.object(|scanner, name| {
                *size += size_of_member(name.len(), members);
                members += 1;
                add_size(scanner, depth + 1, size)
            })
        }
        _ => scanner.skip(),
    }
}

fn size_of_member(name_bytes: usize, nth: usize) -> usize {
    MEMBER_SIZE + name_bytes + usize::from(nth == 0) * (MAP_SIZE - EMPTY_MAP_SIZE)
}
