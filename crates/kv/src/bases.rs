//! Chooses the bases that values are packed against.

use std::collections::BTreeMap;

use tidemark_history::Base;

/// Keys in further directories are packed with no base. Members apply this limit to their replicated
/// table, so it must never change.
pub const MAX_DIRECTORIES: usize = 1024;
/// So are keys in directories with longer names.
const MAX_DIRECTORY_BYTES: usize = 512;
/// A base is chosen among this many values. A long one has more in common with the others, but an
/// outlier would serve badly, so it is the one that is longer than two thirds of them.
const SAMPLE_SIZE: usize = 15;
/// Each sample is spread over this many times more values than the one before, up to the stride below.
const STRIDE_FACTOR: u32 = 16;
const MAX_STRIDE: u32 = 4096;

/// Finds out when a directory should have another base.
#[derive(Default)]
pub struct BaseChooser(BTreeMap<Box<[u8]>, Sample>);

struct Sample {
    values: Vec<Base>,
    /// It takes one of this many values.
    stride: u32,
    skipped: u32,
}

impl BaseChooser {
    /// Takes note of a value in `directory`. Returns a base if that should replace the `current` one.
    pub fn consider(
        &mut self,
        directory: &[u8],
        value: &[u8],
        current: Option<&Base>,
    ) -> Option<Base> {
        let Some(current) = current else {
            return Some(Base::new(value));
        };
        let sample = self.sample_of(directory);
        sample.skipped = (sample.skipped + 1) % sample.stride;
        if sample.skipped == 0 {
            sample.values.push(Base::new(value));
        }
        if sample.values.len() < SAMPLE_SIZE {
            return None;
        }
        sample.stride = MAX_STRIDE.min(sample.stride * STRIDE_FACTOR);
        let mut others = std::mem::take(&mut sample.values);
        others.sort_by_key(|it| it.text().len());
        let candidate = others.swap_remove(SAMPLE_SIZE * 2 / 3);
        let cost =
            |base: &Base| -> usize { others.iter().map(|it| base.packed_len(it.text())).sum() };
        // Every base that is in use makes each slice longer, so a new one has to save a tenth.
        (cost(&candidate) * 10 < cost(current) * 9).then_some(candidate)
    }

    fn sample_of(&mut self, directory: &[u8]) -> &mut Sample {
        if !self.0.contains_key(directory) {
            if self.0.len() == MAX_DIRECTORIES {
                self.0.clear();
            }
            let sample = Sample {
                values: Vec::new(),
                stride: 1,
                skipped: 0,
            };
            self.0.insert(directory.into(), sample);
        }
        self.0.get_mut(directory).expect("it was inserted")
    }
}

/// The directory whose base serves `key`, and of which its value may become the base.
///
/// A base outlives the value that it was taken from, which a secret must not, under whatever prefix.
pub fn base_directory(key: &[u8]) -> Option<&[u8]> {
    let is_secret = (key.split_inclusive(|&byte| byte == b'/')).any(|it| it == b"secrets/");
    Some(directory_of(key)).filter(|name| !is_secret && name.len() <= MAX_DIRECTORY_BYTES)
}

/// `/registry/pods/`, or for a kind in a group `/registry/example.com/widgets/`.
pub fn directory_of(key: &[u8]) -> &[u8] {
    let directories = || {
        key.split_inclusive(|&byte| byte == b'/')
            .filter(|it| it.ends_with(b"/"))
    };
    let is_in_group = directories().nth(2).is_some_and(|it| it.contains(&b'.'));
    let depth = if is_in_group { 4 } else { 3 };
    &key[..directories().take(depth).map(<[u8]>::len).sum()]
}

#[test]
fn a_base_is_replaced_only_once_it_has_stopped_serving_well() {
    let text = |kind: u64| {
        let word = |at: u64| {
            (at + 1000 * kind)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .to_le_bytes()
        };
        Vec::from_iter((0..256).flat_map(word))
    };
    let (mut chooser, mut current, mut changes) = (BaseChooser::default(), None, 0);
    for value in [1, 2].map(text) {
        for _ in 0..2 * SAMPLE_SIZE * MAX_STRIDE as usize {
            if let Some(better) = chooser.consider(b"/a/", &value, current.as_ref()) {
                (current, changes) = (Some(better), changes + 1);
            }
        }
        assert_eq!(current.as_ref().unwrap().text(), value);
    }
    assert_eq!(changes, 2);
}
