//! Decodes HPACK's Huffman code (RFC 7541, section 5.2), a whole symbol at a time.

use std::sync::LazyLock;

use httlib_huffman::encoder::table::ENCODE_TABLE;

/// Letters, digits and the punctuation of URLs have codes no longer than this.
const SHORT_BITS: u32 = 10;
/// The symbol that only padding may begin.
const END: u16 = 256;

#[derive(Clone, Copy, Default)]
struct Code {
    symbol: u16,
    bits: u8,
}

struct Codes {
    /// By the next [`SHORT_BITS`] of input. `bits` is 0 where the code is longer.
    short: Vec<Code>,
    /// All codes, shifted to the top of a word, in ascending order.
    all: Vec<(u32, Code)>,
}

static CODES: LazyLock<Codes> = LazyLock::new(|| {
    let shifted =
        |(symbol, &(bits, code)): (u16, &(u8, u32))| (code << (32 - bits), Code { symbol, bits });
    let mut all = Vec::from_iter((0..).zip(&ENCODE_TABLE).map(shifted));
    all.sort_by_key(|(start, _)| *start);
    let short = (0..1 << SHORT_BITS).map(|prefix| match find(&all, prefix << (32 - SHORT_BITS)) {
        code if u32::from(code.bits) <= SHORT_BITS => code,
        _ => Code::default(),
    });
    let short = short.collect();
    Codes { short, all }
});

/// The code that `input` begins with. The code is complete, so there always is one.
fn find(all: &[(u32, Code)], input: u32) -> Code {
    all[all.partition_point(|(start, _)| *start <= input) - 1].1
}

/// `None` if `coded` holds the end symbol, or is padded with anything but up to seven 1 bits.
pub fn decode(coded: &[u8]) -> Option<Vec<u8>> {
    let Codes { short, all } = &*CODES;
    // No code is shorter than five bits.
    let (mut text, mut rest) = (Vec::with_capacity(coded.len() * 8 / 5), coded.iter());
    // The top `count` bits of `unread` are input.
    let (mut unread, mut count) = (0_u64, 0);
    loop {
        // No code is longer than 30 bits.
        if count < 32 {
            for &byte in rest.by_ref().take(4) {
                unread |= u64::from(byte) << (56 - count);
                count += 8;
            }
        }
        let code = match short[(unread >> (64 - SHORT_BITS)) as usize] {
            Code { bits: 0, .. } => find(all, (unread >> 32) as u32),
            code => code,
        };
        if code.bits > count {
            return (count < 8 && unread.leading_ones() == count.into()).then_some(text);
        }
        if code.symbol == END {
            return None;
        }
        text.push(code.symbol as u8);
        unread <<= code.bits;
        count -= code.bits;
    }
}

#[test]
fn every_pair_of_bytes_comes_back_and_bad_padding_is_refused() {
    for pair in 0..=u16::MAX {
        let (text, mut coded) = ([&pair.to_be_bytes()[..], b"/pods?"].concat(), Vec::new());
        httlib_huffman::encode(&text, &mut coded).unwrap();
        assert_eq!(decode(&coded), Some(text));
        coded.push(0xff);
        assert_eq!(decode(&coded), None, "a whole byte of padding");
    }
    assert_eq!(decode(&[]), Some(Vec::new()));
    assert_eq!(decode(&[0b0001_1111]), Some(b"a".to_vec()));
    assert_eq!(decode(&[0b0001_1110]), None, "padding with a 0 bit");
    assert_eq!(decode(&[0xff; 4]), None, "the end symbol");
}
