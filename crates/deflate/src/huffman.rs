//! Huffman codes of limited length, in deflate's canonical form.

/// No alphabet of deflate is larger.
const MAX_SYMBOLS: usize = 288;
const SYMBOL_BITS: u32 = 9;
pub const MAX_CODE_BITS: usize = 15;

/// The length of each symbol's code, or 0 for a symbol that does not occur.
///
/// The code is always complete, as some decoders demand, and so has at least two symbols.
pub fn lengths<const N: usize>(counts: &[u32; N], limit: usize) -> [u8; N] {
    let (mut sorted, mut used) = ([0; MAX_SYMBOLS], 0);
    for (symbol, &count) in counts.iter().enumerate() {
        sorted[used] = count << SYMBOL_BITS | symbol as u32;
        used += usize::from(count > 0);
    }
    let symbol_of = |entry: u32| entry as usize % (1 << SYMBOL_BITS);
    let mut lengths = [0; N];
    if used < 2 {
        let only = if used == 1 { symbol_of(sorted[0]) } else { 0 };
        (lengths[only], lengths[usize::from(only == 0)]) = (1, 1);
        return lengths;
    }
    let sorted = &mut sorted[..used];
    sorted.sort_unstable();
    let mut rarest_first = sorted.iter();
    let per_length = leaves_per_depth(sorted, limit);
    for (length, &count) in per_length.iter().enumerate().rev() {
        for &entry in rarest_first.by_ref().take(count) {
            lengths[symbol_of(entry)] = length as u8;
        }
    }
    lengths
}

/// Builds the tree over `sorted`, and counts its leaves at each depth up to `limit`.
fn leaves_per_depth(sorted: &[u32], limit: usize) -> [usize; MAX_CODE_BITS + 1] {
    // Inner nodes are made in order of weight, so the lightest of all is at the front of one of two queues.
    let (mut weights, mut parents) = ([u32::MAX; MAX_SYMBOLS], [0; MAX_SYMBOLS]);
    let (nodes, mut next_leaf, mut next_node) = (sorted.len() - 1, 0, 0);
    for node in 0..nodes {
        let mut sum = 0;
        for _ in 0..2 {
            let leaf = (sorted.get(next_leaf)).map_or(u32::MAX, |entry| entry >> SYMBOL_BITS);
            let takes_leaf = leaf <= weights[next_node];
            sum += leaf.min(weights[next_node]);
            // If that node is not taken now, this is overwritten when it is.
            parents[next_node] = node as u16;
            next_leaf += usize::from(takes_leaf);
            next_node += usize::from(!takes_leaf);
        }
        weights[node] = sum;
    }
    // From the root down, each inner node turns one leaf into two deeper ones. Where that would
    // pass the limit, it takes the deepest leaf that can still be split.
    let (mut depths, mut leaves) = ([0u8; MAX_SYMBOLS], [0; MAX_CODE_BITS + 1]);
    leaves[1] = 2;
    for node in (0..nodes - 1).rev() {
        depths[node] = depths[usize::from(parents[node])] + 1;
        let mut depth = usize::from(depths[node]).min(limit - 1);
        while leaves[depth] == 0 {
            depth -= 1;
        }
        leaves[depth] -= 1;
        leaves[depth + 1] += 2;
    }
    leaves
}

/// Each symbol's code, with the bit that is sent first as the lowest.
pub fn codes<const N: usize>(lengths: &[u8; N]) -> [u16; N] {
    let mut next = [0u32; MAX_CODE_BITS + 1];
    for &length in lengths.iter().filter(|&&length| length > 0) {
        next[usize::from(length)] += 1;
    }
    let mut first = 0;
    for count in &mut next {
        first = (first + std::mem::replace(count, first)) << 1;
    }
    lengths.map(|length| {
        if length == 0 {
            return 0;
        }
        let code = next[usize::from(length)];
        next[usize::from(length)] += 1;
        (code as u16).reverse_bits() >> (16 - length)
    })
}
