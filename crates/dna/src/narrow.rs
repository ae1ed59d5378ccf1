//! The one way to put a number into fewer bits. A release does not check for overflow, and `as` drops the high bits in
//! silence, so a count that outgrows its field would give a wrong result.

/// `number` as a narrower type.
///
/// # Panics
/// If it does not fit. The limits that a job is held to at its start must rule that out.
#[inline]
#[track_caller]
pub fn narrow<Narrow: TryFrom<u64>>(number: impl TryInto<u64>) -> Narrow {
    let fitted = number.try_into().ok().and_then(|it| Narrow::try_from(it).ok());
    fitted.expect("a number has outgrown its field")
}

/// `number`, for a field of `bits` bits in a packed word. It panics as [`narrow`] does.
#[inline]
#[track_caller]
pub fn narrow_to_bits(number: impl TryInto<u64>, bits: u32) -> u64 {
    let number: u64 = narrow(number);
    assert!(number.unbounded_shr(bits) == 0, "{number} has outgrown its field of {bits} bits");
    number
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_greatest_number_of_a_field_fits() {
        assert_eq!(narrow::<u32>(u32::MAX as usize), u32::MAX);
        assert_eq!(narrow_to_bits(31, 5), 31);
        assert_eq!(narrow_to_bits(u64::MAX, 64), u64::MAX);
    }

    #[test]
    #[should_panic(expected = "outgrown")]
    fn one_more_does_not_fit_a_type() {
        narrow::<u32>(1u64 << 32);
    }

    #[test]
    #[should_panic(expected = "outgrown")]
    fn one_more_does_not_fit_some_bits() {
        narrow_to_bits(32, 5);
    }
}
