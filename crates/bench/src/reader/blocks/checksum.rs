//! gzip's CRC-32 of a block, in a form that is quick to append to any reader's own.

use crc32fast::Hasher;

/// CRC-32's polynomial. Here, as in a checksum, the highest bit is the lowest power.
const POLYNOMIAL: u32 = 0xedb8_8320;
const ONE: u32 = 1 << 31;

pub struct Checksum {
    value: u32,
    /// What appending the block multiplies an earlier checksum by. `Hasher::combine` would work
    /// this out again for each reader.
    factor: u32,
}

impl Checksum {
    pub fn of(text: &[u8]) -> Self {
        let mut factor = Hasher::new_with_initial(ONE);
        factor.combine(&Hasher::new_with_initial_len(0, text.len() as u64));
        Self {
            value: crc32fast::hash(text),
            factor: factor.finalize(),
        }
    }

    /// The checksum of some earlier text and this block together.
    pub fn after(&self, earlier: u32) -> u32 {
        let (mut sum, mut term) = (self.value, self.factor);
        for power in 0..32 {
            sum ^= term * (earlier >> (31 - power) & 1);
            term = (term >> 1) ^ (POLYNOMIAL * (term & 1));
        }
        sum
    }
}
