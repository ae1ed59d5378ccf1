//! Arrays of zeros for hash tables.

use std::ops::{Deref, DerefMut};

use bytemuck::Pod;

/// No system has smaller pages.
pub(crate) const SMALL_PAGE: usize = 4 << 10;

/// An array that starts as zeros.
pub struct Pages<T>(Vec<T>);

impl<T: Pod> Pages<T> {
    /// An array of `len` zeros, whose pages may be faulted in only when they are first used.
    pub fn zeroed(len: usize) -> Self {
        Self(vec![T::zeroed(); len])
    }

    /// An array that will be used throughout, with all its pages written at once. A fresh page that is read first is the
    /// system's shared page of zeros, and replacing that interrupts every other thread of the process.
    pub fn touched(len: usize) -> Self {
        let mut pages = Self::zeroed(len);
        for item in pages.iter_mut().step_by(SMALL_PAGE.div_ceil(size_of::<T>())) {
            *item = std::hint::black_box(T::zeroed());
        }
        pages
    }
}

impl<T> From<Vec<T>> for Pages<T> {
    fn from(items: Vec<T>) -> Self {
        Self(items)
    }
}

impl<T> Deref for Pages<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T> DerefMut for Pages<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.0
    }
}
