//! Several numbers in one word, from its lowest bit on.

/// Gives each number so many `bits`. Gives `None` if one of them needs more.
#[inline(always)]
pub(crate) fn pack<const N: usize>(numbers: [u64; N], bits: [u32; N]) -> Option<u64> {
    let fields = numbers.into_iter().zip(bits);
    let excess = fields.clone().fold(0, |excess, (number, bits)| excess | number >> bits);
    (excess == 0).then(|| fields.rev().fold(0, |word, (number, bits)| word << bits | number))
}

/// The inverse of [`pack`].
#[inline(always)]
pub(crate) fn unpack<const N: usize>(mut word: u64, bits: [u32; N]) -> [u64; N] {
    let mut numbers = [0; N];
    for (number, bits) in numbers.iter_mut().zip(bits) {
        (*number, word) = (word & ((1 << bits) - 1), word >> bits);
    }
    numbers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_come_back_unless_one_is_too_great() {
        let bits = [1, 40, 23];
        let greatest = bits.map(|bits| (1 << bits) - 1);
        for at in 0..bits.len() {
            let mut numbers = [0; 3];
            numbers[at] = greatest[at];
            assert_eq!(pack(numbers, bits).map(|word| unpack(word, bits)), Some(numbers));
            numbers[at] += 1;
            assert_eq!(pack(numbers, bits), None);
        }
    }
}
