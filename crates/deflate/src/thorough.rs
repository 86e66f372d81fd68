//! The thorough search for matches: the cheapest path through the text, for a given code.

use crate::block::Lengths;
use crate::tokens::{
    MAX_MATCH_BYTES, MIN_MATCH_BYTES, Token, Tokens, WINDOW_BYTES, distance_extra_bits,
    distance_symbol, hash_factor, length_symbol, match_length, word_at,
};

const HASHED_BYTES: usize = 4;
const TABLE_BITS: usize = 14;
/// How many earlier places are tried for each position.
const DEPTH: usize = 16;
/// No other match is looked for within one of this length, except near its two ends.
const LONG_BYTES: usize = 16;
const MARGIN_BYTES: usize = 3;
/// What a symbol is taken to cost if the code lacks it.
const UNSEEN_BITS: u32 = 9;

/// The cheapest known way to reach a position, ordered by its cost in bits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Step(u64);

impl Step {
    fn new(cost: u32, length: usize, distance: usize) -> Self {
        Self(u64::from(cost) << 32 | (length << 16 | distance) as u64)
    }

    fn cost(self) -> u32 {
        (self.0 >> 32) as u32
    }

    fn length(self) -> usize {
        usize::from((self.0 >> 16) as u16)
    }

    /// It is 0 for a literal.
    fn distance(self) -> usize {
        usize::from(self.0 as u16)
    }
}

/// Covers `text[start..]` with the tokens that `code` makes cheapest.
pub fn search<'a>(
    text: &[u8],
    start: usize,
    code: &Lengths,
    tokens: &'a mut Tokens,
) -> &'a [Token] {
    let (text, start) = (
        &text[start.saturating_sub(WINDOW_BYTES)..],
        start.min(WINDOW_BYTES),
    );
    let steps = cheapest_steps(text, start, code);
    let (mut matches, mut end) = (Vec::new(), text.len());
    while end > start {
        let step = steps[end - start];
        end -= step.length();
        if step.distance() > 0 {
            matches.push((end, step));
        }
    }
    let (mut sink, mut done) = (tokens.begin(text.len() - start), start);
    for &(at, step) in matches.iter().rev() {
        sink.literals(&text[done..], at - done);
        sink.copy(step.length(), step.distance());
        done = at + step.length();
    }
    sink.literals(&text[done..], text.len() - done);
    sink.finish()
}

/// The last step to each position from `start` on.
fn cheapest_steps(text: &[u8], start: usize, code: &Lengths) -> Vec<Step> {
    let bits = |length: u8| match length {
        0 => UNSEEN_BITS,
        _ => length.into(),
    };
    let length_costs: [u32; MAX_MATCH_BYTES + 1] = std::array::from_fn(|length| {
        let (symbol, extra_bits, _) = length_symbol(length.max(MIN_MATCH_BYTES));
        bits(code.main[symbol]) + u32::from(extra_bits)
    });
    let earlier = chains(text);
    let mut steps = vec![Step(u64::MAX); text.len() - start + 1];
    steps[0] = Step(0);
    let (mut at, mut unsearched) = (start, 0..0);
    while at < text.len() {
        let ahead = &mut steps[at - start..];
        let cost = ahead[0].cost();
        ahead[1] = ahead[1].min(Step::new(
            cost + bits(code.main[usize::from(text[at])]),
            1,
            0,
        ));
        let reach = &text[..text.len().min(at + MAX_MATCH_BYTES)];
        let (mut longest, mut distance) = (MIN_MATCH_BYTES - 1, 0);
        for _ in 0..DEPTH {
            distance += usize::from(earlier[at - distance]);
            if distance > WINDOW_BYTES || at + longest >= reach.len() {
                break;
            }
            if text[at + longest] != text[at + longest - distance] {
                continue;
            }
            let length = match_length(reach, at, distance);
            let (symbol, _) = distance_symbol(distance);
            let cost = cost + bits(code.distances[symbol]) + u32::from(distance_extra_bits(symbol));
            // A nearer match is taken to be the cheaper, so this one counts only where it is longer.
            let mut offer = |length: usize| {
                let step = Step::new(cost + length_costs[length], length, distance);
                ahead[length] = ahead[length].min(step);
            };
            (longest + 1..LONG_BYTES.min(length + 1)).for_each(&mut offer);
            if length > longest && length >= LONG_BYTES {
                (length - MARGIN_BYTES..length + 1).for_each(offer);
            }
            longest = longest.max(length);
        }
        if longest >= LONG_BYTES && at >= unsearched.end {
            unsearched = at + MARGIN_BYTES + 1..at + longest - MARGIN_BYTES;
        }
        at += 1;
        if at == unsearched.start {
            at = unsearched.end;
        }
    }
    steps
}

/// For each position, how far back the nearest one with the same hash lies. If there is none, that is beyond the window.
fn chains(text: &[u8]) -> Vec<u16> {
    let mut earlier = vec![u16::MAX; text.len()];
    // Positions are shifted, so that an empty entry is too far back.
    let mut latest = [0u32; 1 << TABLE_BITS];
    for (at, distance) in earlier.iter_mut().enumerate() {
        let hash = word_at(text, at).wrapping_mul(hash_factor(HASHED_BYTES));
        let shifted = at as u32 + u32::from(u16::MAX);
        let last = std::mem::replace(&mut latest[(hash >> (64 - TABLE_BITS)) as usize], shifted);
        *distance = (shifted - last).min(u16::MAX.into()) as u16;
    }
    earlier
}
