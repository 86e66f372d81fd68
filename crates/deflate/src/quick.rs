//! The quick search for matches: one guess for each position that no match has covered yet.

use std::hint::select_unpredictable;

use crate::tokens::{Token, Tokens, WINDOW_BYTES, hash_factor, match_length, word_at};

/// The table then fits in a core's first cache.
const TABLE_BITS: usize = 13;
/// A shorter match from far back costs more than its literals, and often hides the start of a long one.
const LEAST_BYTES: usize = 6;
/// In a text this short every match is near, so shorter ones pay.
const SHORT_TEXT_BYTES: usize = 12 << 10;
const LEAST_BYTES_IN_SHORT_TEXT: usize = 5;
/// A match this long is taken to line up two objects, so its distance is likely to fit again.
const ALIGNING_BYTES: usize = 32;
/// Within a match, only positions this far apart are remembered, and the first few.
const STRIDE_BYTES: usize = 64;

pub struct Search {
    /// Each entry is a position plus 32 more bits of the hash of its bytes. Subtracting it from a later
    /// entry gives their distance if the bytes are equal, and otherwise nearly always a huge number.
    /// So a position without a match is ruled out by one comparison, without reading the earlier text.
    table: [u32; 1 << TABLE_BITS],
    factor: u64,
    least_bytes: usize,
}

impl Search {
    pub fn new(text_bytes: usize) -> Self {
        let least_bytes = match text_bytes {
            ..SHORT_TEXT_BYTES => LEAST_BYTES_IN_SHORT_TEXT,
            _ => LEAST_BYTES,
        };
        Self {
            table: [0; _],
            factor: hash_factor(least_bytes),
            least_bytes,
        }
    }

    /// Lets later matches refer to `history`, with which the text begins.
    pub fn remember(&mut self, history: &[u8]) {
        let words = history.array_windows().enumerate();
        for (at, word) in words.skip(history.len().saturating_sub(WINDOW_BYTES)) {
            self.visit(u64::from_le_bytes(*word), at);
        }
    }

    /// The place in the table for `word` at `at`, and its entry.
    #[inline(always)]
    fn entry(&self, word: u64, at: usize) -> (usize, u32) {
        let hash = word.wrapping_mul(self.factor);
        let entry = ((hash >> (32 - TABLE_BITS)) as u32).wrapping_add(at as u32);
        ((hash >> (64 - TABLE_BITS)) as usize, entry)
    }

    /// Remembers that `word` is at `at`, and guesses how far back it was before.
    #[inline(always)]
    fn visit(&mut self, word: u64, at: usize) -> usize {
        let (place, entry) = self.entry(word, at);
        entry.wrapping_sub(std::mem::replace(&mut self.table[place], entry)) as usize
    }

    /// The length and distance of a match at `at` that goes past `length`, if the bytes around that end lead to one.
    fn longer_match(&self, text: &[u8], at: usize, length: usize) -> Option<(usize, usize)> {
        let near_end = at + length - 2;
        let (place, entry) = self.entry(word_at(text, near_end), near_end);
        let distance = entry.wrapping_sub(self.table[place]) as usize;
        let is_possible = (1..=at.min(WINDOW_BYTES)).contains(&distance);
        let found = is_possible.then(|| (match_length(text, at, distance), distance));
        found.filter(|&(longer, _)| longer > length)
    }

    /// The next position that seems to have a match, and the distance of that.
    #[inline(always)]
    fn next_guess(&mut self, text: &[u8], mut at: usize) -> Option<(usize, usize)> {
        // Eight positions share one bounds check.
        while let Some(some) = text[at..].first_chunk::<16>() {
            for offset in 0..8 {
                let distance = self.visit(word_at(some, offset), at + offset);
                if distance <= WINDOW_BYTES {
                    return Some((at + offset, distance));
                }
            }
            at += 8;
        }
        (at..text.len())
            .map(|at| (at, self.visit(word_at(text, at), at)))
            .find(|&(_, distance)| distance <= WINDOW_BYTES)
    }

    /// Covers `text[start..]` with tokens.
    pub fn run<'a>(&mut self, text: &[u8], start: usize, tokens: &'a mut Tokens) -> &'a [Token] {
        let mut sink = tokens.begin(text.len() - start);
        let (mut covered, mut at, mut aligning) = (start, start, start.clamp(1, WINDOW_BYTES));
        while let Some((found, guess)) = self.next_guess(text, at) {
            at = found + 1;
            if !(1..=found).contains(&guess) {
                continue;
            }
            // The guess is the nearest place with these few bytes. The same place in an earlier object usually goes on longer.
            let still_fits = (text[found..].first_chunk::<16>())
                .is_some_and(|here| *here == text[found - aligning..][..16]);
            let mut distance = select_unpredictable(still_fits, aligning, guess);
            let mut length = match_length(text, found, distance);
            if length < self.least_bytes {
                continue;
            }
            // A lone event has only one other object to learn from, so a second guess saves it up to 4%.
            if text.len() < SHORT_TEXT_BYTES {
                (length, distance) =
                    (self.longer_match(text, found, length)).unwrap_or((length, distance));
            }
            aligning = select_unpredictable(length > ALIGNING_BYTES, distance, aligning);
            let before = equal_before(text, found, distance).min(found - covered);
            sink.literals(&text[covered..], found - before - covered);
            sink.copy(before + length, distance);
            (covered, at) = (found + length, found + length);
            for within in [found + 1, found + 2] {
                self.visit(word_at(text, within), within);
            }
            let mut within = found + STRIDE_BYTES;
            while within < at {
                self.visit(word_at(text, within), within);
                within += STRIDE_BYTES;
            }
        }
        sink.literals(&text[covered..], text.len() - covered);
        sink.finish()
    }
}

/// How many of the eight bytes before `at` belong to its match too.
#[inline(always)]
fn equal_before(text: &[u8], at: usize, distance: usize) -> usize {
    match (text[..at].last_chunk(), text[..at - distance].last_chunk()) {
        (Some(&here), Some(&there)) => {
            (u64::from_le_bytes(here) ^ u64::from_le_bytes(there)).leading_zeros() as usize / 8
        }
        _ => 0,
    }
}
