//! Kubernetes' quantities, such as `500m` and `2Gi`.

use super::Mismatch;

/// For the powers of 1000, from that of [`LEAST_EXPONENT`] on.
const DECIMAL_SUFFIXES: [&str; 10] = ["n", "u", "m", "", "k", "M", "G", "T", "P", "E"];
const LEAST_EXPONENT: i32 = -9;
/// For the powers of 1024, from the first on.
const BINARY_SUFFIXES: [&str; 6] = ["Ki", "Mi", "Gi", "Ti", "Pi", "Ei"];

#[derive(Clone, Copy)]
enum Scale {
    /// This power of 10, written as a letter.
    Decimal(i32),
    /// This power of 10, written as in `e3`.
    Exponent(i32),
    /// This power of 1024.
    Binary(u32),
}

/// The spelling that Go's clients send back for the quantity `text`. One that Go would round, or that
/// has no such spelling, stays as it is.
pub(super) fn canonical(text: &str) -> Result<String, Mismatch> {
    let trimmed = text.trim_ascii();
    let unsigned = trimmed.strip_prefix(['+', '-']).unwrap_or(trimmed);
    let suffix = unsigned.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
    let number = &unsigned[..unsigned.len() - suffix.len()];
    let Some(scale) = scale_of(suffix).filter(|_| number.parse::<f64>().is_ok()) else {
        return Err(Mismatch::new("a quantity such as 500m or 2Gi was expected"));
    };
    Ok(match respell(number, scale) {
        Some(amount) if trimmed.starts_with('-') && amount != "0" => format!("-{amount}"),
        Some(amount) => amount,
        None => text.into(),
    })
}

fn scale_of(suffix: &str) -> Option<Scale> {
    let place_in = |all: &[&str]| all.iter().position(|it| *it == suffix);
    if let Some(place) = place_in(&DECIMAL_SUFFIXES) {
        return Some(Scale::Decimal(LEAST_EXPONENT + 3 * place as i32));
    }
    if let Some(place) = place_in(&BINARY_SUFFIXES) {
        return Some(Scale::Binary(place as u32 + 1));
    }
    // Go takes very long over a huge exponent.
    let exponent: i8 = suffix.strip_prefix(['e', 'E'])?.parse().ok()?;
    Some(Scale::Exponent(exponent.into()))
}

/// A whole number with the largest suffix of the same family that allows one.
fn respell(number: &str, scale: Scale) -> Option<String> {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let mut digits: u128 = [whole, fraction].concat().parse().ok()?;
    let mut exponent = -i32::try_from(fraction.len()).ok()?;
    match scale {
        _ if digits == 0 => return Some("0".into()),
        Scale::Decimal(power) | Scale::Exponent(power) => exponent += power,
        Scale::Binary(power) => digits = digits.checked_mul(1024u128.pow(power))?,
    }
    while digits.is_multiple_of(10) {
        (digits, exponent) = (digits / 10, exponent + 1);
    }
    if let (Scale::Binary(_), Ok(zeros)) = (scale, u32::try_from(exponent)) {
        let bytes = i64::try_from(digits * 10u128.pow(zeros)).ok()?;
        if let power @ 1.. = bytes.trailing_zeros() as usize / 10 {
            let suffix = BINARY_SUFFIXES[power - 1];
            return Some(format!("{}{suffix}", bytes >> (10 * power)));
        }
    }
    let excess = exponent.rem_euclid(3);
    let (digits, exponent) = (
        digits.checked_mul(10u128.pow(excess as u32))?,
        exponent - excess,
    );
    let place = usize::try_from((exponent - LEAST_EXPONENT) / 3).ok()?;
    Some(match scale {
        Scale::Exponent(_) if exponent != 0 => format!("{digits}e{}", i8::try_from(exponent).ok()?),
        _ => format!("{digits}{}", DECIMAL_SUFFIXES.get(place)?),
    })
}
