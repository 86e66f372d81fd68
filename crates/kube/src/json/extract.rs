//! One pass over a value that checks it and collects its labels, fields and layout.

use super::BYTE_ORDER_MARK;
use super::layout::Layout;
use super::paths::{PathTree, Required, Role, is_map};
use super::repair::{mend_unicode, repair};
use super::scanner::{Scan, Scanner};
use super::stored_crd;
use crate::collection::{Collection, POD_NODE_PATH};
use crate::decoded::{self, Defect, Findings, NO_TEXT, Object, Span, Text, decode_instead};

pub(crate) fn decode(
    collection: &Collection,
    key: Option<&[u8]>,
    value: &[u8],
) -> Result<Object, Defect> {
    // kube-apiserver takes ten times our depth, and one such object must not fail its whole kind.
    let Pass {
        found,
        layout,
        needs_repair,
        hidden_owner,
        ..
    } = match Pass::over(collection, value, collection.is_behind_gateway) {
        Err(Defect::Unicode(_)) => return decode_instead(collection, key, mend_unicode(value)),
        pass => pass?,
    };
    if stored_crd::is_converted(collection, &found.api_version)
        && let Some(converted) = stored_crd::as_v1(layout.body.of(value))
    {
        return decode_instead(collection, key, converted);
    }
    let has_equivalent_version = found.has_equivalent_version(collection);
    if needs_repair || has_equivalent_version {
        // Rendering puts the collection's own version into an object that has none.
        let left_out = has_equivalent_version.then_some(&b"apiVersion"[..]);
        let repaired = repair(layout.body.of(value), &collection.paths, left_out)?;
        return decode_instead(collection, key, repaired);
    }
    if layout
        .metadata
        .is_some_and(|metadata| !metadata.of(value).starts_with(b"{"))
    {
        return Err(Defect::Metadata);
    }
    if key.is_some() {
        found.require_readable(collection)?;
    }
    // If these counted as an object with no owner, the owner of the one that they replaced would stop it.
    if let Some(field) = hidden_owner {
        let path = collection.fields[field].path.clone();
        return Err(Defect::OwnerType(path.into()));
    }
    let says_nothing = || found.labels.is_empty() && found.fields.iter().all(Option::is_none);
    if collection.holds_pods() && !matches!(&*found.kind, b"" | b"Pod") && says_nothing() {
        return Err(Defect::NotAPod);
    }
    found.require_identity(collection, key)?;
    Ok(found.into_object(collection, decoded::Layout::Json(layout)))
}

/// The collection's fields in `value`.
pub(crate) fn read_fields<'a>(
    collection: &'a Collection,
    value: &'a [u8],
) -> Result<Vec<Option<Text<'a>>>, Defect> {
    Ok(Pass::over(collection, value, true)?.found.fields)
}

struct Pass<'a> {
    found: Findings<'a>,
    layout: Layout,
    /// One bit for each node of the path tree that has been met.
    seen: u128,
    needs_repair: bool,
    /// A field that names the owner, and that a member of the wrong type hides.
    hidden_owner: Option<usize>,
    /// Whether it has a member that partial objects lack.
    has_body: bool,
    collection: &'a Collection,
}

impl<'a> Pass<'a> {
    fn over(collection: &'a Collection, value: &'a [u8], skips_any_depth: bool) -> Scan<Self> {
        let mut scanner = Scanner::new(value);
        scanner.skips_any_depth = skips_any_depth;
        if value.starts_with(BYTE_ORDER_MARK) {
            scanner.at = BYTE_ORDER_MARK.len();
        }
        if scanner.peek() != b'{' {
            return Err(Defect::NotAnObject);
        }
        super::require_utf8(value)?;

        let mut pass = Self {
            found: Findings::new(collection),
            layout: Layout::default(),
            seen: 0,
            needs_repair: false,
            hidden_owner: None,
            has_body: false,
            collection,
        };
        let start = scanner.at;
        scanner.multiline = false;
        pass.top_members(&mut scanner)?;
        pass.layout.body = Span::from(start..scanner.at);
        pass.layout.multiline = scanner.multiline;
        scanner.finish()?;
        // kube-apiserver writes only whole objects, and of those only a pod always has a `spec`.
        let is_whole = pass.has_body || (pass.found.has_type_and_uid() && !collection.holds_pods());
        pass.layout.is_partial = !is_whole && !collection.owner_fields.is_empty();

        let labels = &mut pass.found.labels;
        labels.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        pass.needs_repair |= labels.windows(2).any(|pair| pair[0].0 == pair[1].0);
        Ok(pass)
    }

    /// An object's body is its `spec`. If the owner lies elsewhere, the kind may have none, and then
    /// any member will do but those that every kind has, and the status.
    fn top_members(&mut self, scanner: &mut Scanner<'a>) -> Scan {
        let root = &self.collection.paths;
        let has_spec = (root.child(b"spec")).is_some_and(|it| it.leads_to_owner.is_some());
        scanner.object(|scanner, name| {
            self.has_body |= match &*name {
                b"spec" => scanner.peek() == b'{',
                b"apiVersion" | b"kind" | b"metadata" | b"status" => false,
                _ => !has_spec,
            };
            match root.child(&name) {
                Some(node) => self.member(scanner, node),
                None => scanner.skip(),
            }
        })
    }

    /// Looks at a member that names the owner, or lies on the way to one that does.
    fn owner_member(&mut self, node: &PathTree, owner: usize, raw: &[u8]) {
        let is_pods_node =
            || self.collection.holds_pods() && self.collection.fields[owner].path == POD_NODE_PATH;
        let has_its_type = match raw {
            _ if node.field != Some(owner) => is_map(raw),
            b"null" | [b'"', ..] => true,
            [b'{' | b'[', ..] => false,
            _ => !is_pods_node(),
        };
        self.hidden_owner = self.hidden_owner.or((!has_its_type).then_some(owner));
        self.has_body |= node.field == Some(owner);
    }

    fn members(&mut self, scanner: &mut Scanner<'a>, parent: &PathTree) -> Scan {
        scanner.object(|scanner, name| match parent.child(&name) {
            Some(node) => self.member(scanner, node),
            None => scanner.skip(),
        })
    }

    fn member(&mut self, scanner: &mut Scanner<'a>, node: &PathTree) -> Scan {
        let first = scanner.peek();
        let start = scanner.at;
        let text = match first {
            b'"' => Some(scanner.text()?),
            b't' | b'f' | b'-' | b'0'..=b'9' => Some(scanner.bytes[scanner.value()?].into()),
            b'{' if node.role == Role::Labels => self.labels(scanner).map(|()| None)?,
            b'{' => self.members(scanner, node).map(|()| None)?,
            _ => scanner.skip().map(|()| None)?,
        };
        if let Some(field) = node.field {
            let holds_many = matches!(first, b'{' | b'[');
            self.found.fields[field] = text.clone().or(holds_many.then_some(NO_TEXT.into()));
        }
        let span = Span::from(start..scanner.at);
        let raw = span.of(scanner.bytes);
        self.needs_repair |= self.seen & 1 << node.id != 0 || node.is_blank(raw);
        self.seen |= 1 << node.id;
        if let Some(owner) = node.leads_to_owner {
            self.owner_member(node, owner, raw);
        }
        match node.role {
            Role::Metadata => self.layout.metadata = Some(span),
            Role::ResourceVersion => self.layout.resource_version = Some(span),
            Role::Uid => self.found.uid = text.unwrap_or_default(),
            Role::Required(member) => {
                self.layout.mark_present(member);
                if first != b'"' && matches!(member, Required::Name | Required::Namespace) {
                    self.found.wrong_type = Some("its metadata.name or namespace is not a string");
                }
                *match member {
                    Required::Kind => &mut self.found.kind,
                    Required::ApiVersion => &mut self.found.api_version,
                    Required::Name => &mut self.found.name,
                    Required::Namespace => &mut self.found.namespace,
                } = text.unwrap_or(raw.into());
            }
            Role::Labels if !is_map(raw) => {
                self.found.wrong_type = Some("its metadata.labels is not a map");
            }
            Role::Labels | Role::None => {}
        }
        Ok(())
    }

    fn labels(&mut self, scanner: &mut Scanner<'a>) -> Scan {
        scanner.object(|scanner, name| {
            let value = match scanner.peek() {
                b'"' => scanner.text()?,
                // Go reads null as an empty string.
                b'n' => scanner.skip().map(|()| Text::default())?,
                _ => {
                    self.found.wrong_type = Some("one of its metadata.labels is not a string");
                    scanner.bytes[scanner.value()?].into()
                }
            };
            self.found.labels.push((name, value));
            Ok(())
        })
    }
}
