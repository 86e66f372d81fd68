//! A collection's bookmarks in protobuf, each made once.
//!
//! Go's codec writes every field of an empty object, so a bookmark is slow to make. But two that have
//! revisions of the same length differ only in those digits.

use std::sync::OnceLock;

use tidemark_history::Revision;

const MAX_DIGITS: usize = i64::MAX.ilog10() as usize + 1;
const VARIANTS: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Bookmarks(OnceLock<Box<[OnceLock<Template>]>>);

#[derive(Debug)]
struct Template {
    bytes: Vec<u8>,
    digits_at: usize,
}

impl Bookmarks {
    /// Appends what `make` would. It must always write the same for the same `variant`.
    pub fn write(
        &self,
        out: &mut Vec<u8>,
        variant: [bool; 2],
        revision: Revision,
        make: impl Fn(Revision) -> Vec<u8>,
    ) {
        let mut digits = itoa::Buffer::new();
        let digits = digits.format(revision.0.unsigned_abs()).as_bytes();
        let all = (self.0).get_or_init(|| {
            (0..MAX_DIGITS * VARIANTS)
                .map(|_| OnceLock::new())
                .collect()
        });
        let place =
            (digits.len() - 1) * VARIANTS + 2 * usize::from(variant[0]) + usize::from(variant[1]);
        let template = all[place].get_or_init(|| {
            let lowest = 10_i64.pow(digits.len() as u32 - 1);
            let [bytes, other] = [lowest, 2 * lowest].map(|revision| make(Revision(revision)));
            let digits_at = bytes.iter().zip(&other).position(|(a, b)| a != b);
            let digits_at = digits_at.expect("a bookmark holds its revision");
            Template { bytes, digits_at }
        });
        let start = out.len() + template.digits_at;
        out.extend_from_slice(&template.bytes);
        out[start..start + digits.len()].copy_from_slice(digits);
    }
}

#[test]
fn every_length_of_revision_and_every_variant_has_its_own_template() {
    let bookmarks = Bookmarks::default();
    for revision in [0, 7, 10, 99, 1234, 4321, i64::MAX] {
        for variant in [[false, false], [false, true], [true, false], [true, true]] {
            let make =
                |it: Revision| format!("{variant:?} {} {it}.", it.to_string().len()).into_bytes();
            let mut out = b"before".to_vec();
            bookmarks.write(&mut out, variant, Revision(revision), make);
            assert_eq!(out, [b"before", &make(Revision(revision))[..]].concat());
        }
    }
}
