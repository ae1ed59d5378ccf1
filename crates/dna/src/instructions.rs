//! Chooses the instruction set at run time, so that one build is fast on every host.

use std::sync::OnceLock;

/// An instruction set that this processor has. A value can be made only by detecting the set, so using it is safe.
#[derive(Clone, Copy, Debug)]
pub struct Instructions(Set);

#[derive(Clone, Copy, Debug)]
enum Set {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl Instructions {
    /// The sets that this processor has, from the slowest to the fastest.
    pub fn available() -> Vec<Self> {
        #[cfg(target_arch = "x86_64")]
        {
            use std::arch::is_x86_feature_detected as has;
            if has!("avx2") && has!("bmi1") && has!("bmi2") && has!("popcnt") {
                let avx512 = has!("avx512vbmi2") && has!("avx512bw") && has!("avx512dq") && has!("avx512vl");
                return [Set::Portable, Set::Avx2].into_iter().chain(avx512.then_some(Set::Avx512)).map(Self).collect();
            }
        }
        vec![Self(Set::Portable)]
    }

    /// The fastest of those. With `THRESH_WITHOUT_AVX512` set it is at most AVX2, for profiles of the kernels that most hosts run.
    pub fn best() -> Self {
        static BEST: OnceLock<Instructions> = OnceLock::new();
        *BEST.get_or_init(|| {
            let sets = if std::env::var_os("THRESH_WITHOUT_AVX512").is_some() { 2 } else { usize::MAX };
            Self::available().into_iter().take(sets).next_back().expect("the portable set is always there")
        })
    }

    /// Whether this set includes AVX2.
    #[inline(always)]
    pub fn has_avx2(self) -> bool {
        !matches!(self.0, Set::Portable)
    }

    /// Whether this is the set with AVX-512.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub fn has_avx512(self) -> bool {
        matches!(self.0, Set::Avx512)
    }

    /// Moves the bits of a word that a mask has together, to its low end.
    #[inline(always)]
    pub fn extract_bits(self, word: u64, mask: u64) -> u64 {
        #[cfg(target_arch = "x86_64")]
        if self.has_avx2() {
            // SAFETY: that set includes BMI2.
            return unsafe { std::arch::x86_64::_pext_u64(word, mask) };
        }
        // Each gap in the mask is closed in turn, from the highest down.
        let (mut bits, mut gaps) = (word & mask, !mask);
        while gaps != 0 {
            let below = (1 << gaps.ilog2()) - 1;
            (bits, gaps) = (bits & below | bits >> 1 & !below, gaps & below);
        }
        bits
    }

    /// The position of the set bit of a word that has so many others below it.
    #[inline(always)]
    pub fn nth_set_bit(self, word: u64, below: u32) -> u32 {
        #[cfg(target_arch = "x86_64")]
        if self.has_avx2() {
            // SAFETY: that set includes BMI2.
            return unsafe { std::arch::x86_64::_pdep_u64(1 << below, word) }.trailing_zeros();
        }
        (0..below).fold(word, |word, _| word & (word - 1)).trailing_zeros()
    }

    /// Runs `work`. Whatever is inlined into it is compiled for this instruction set.
    #[inline(always)]
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        match self.0 {
            Set::Portable => work(),
            // SAFETY: the set was detected.
            #[cfg(target_arch = "x86_64")]
            Set::Avx2 => unsafe { with_avx2(work) },
            // SAFETY: the set was detected.
            #[cfg(target_arch = "x86_64")]
            Set::Avx512 => unsafe { with_avx512(work) },
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt,avx512vbmi2,avx512bw,avx512dq,avx512vl")]
fn with_avx512<T>(work: impl FnOnce() -> T) -> T {
    work()
}
