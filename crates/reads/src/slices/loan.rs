//! Lets a host that sees a gzip file find the ends of a slice, and another that does not inflate it.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Carry, LIMITS, SliceFailure, SliceReader, Traits, sort_failure};
use crate::gzip::slice::Slicer;
use crate::input::Input;

/// What a node needs to inflate a slice, besides the slice's body.
#[derive(Serialize, Deserialize)]
pub struct Loan {
    traits: Traits,
    ends: Result<(Vec<u8>, bool), SliceFailure>,
}

impl SliceReader {
    /// Reads the slice for a range of a gzip file's bytes, and gives it with its body.
    pub fn lend(&mut self, input: &Input, range: Range<u64>) -> io::Result<(Loan, &[u8])> {
        let slicer = self.slicer.get_or_insert_with(|| Slicer::new(LIMITS));
        let loaded = sort_failure(slicer.load(input.object(), range))?.map(|()| slicer.loaded());
        let (body, ends) = loaded.map_or_else(|failure| (&[][..], Err(failure)), |(body, ends)| (body, Ok(ends)));
        Ok((Loan { traits: Traits::of(input), ends }, body))
    }

    /// Does what [`Self::inflate`] does, with a slice that has been lent.
    pub fn inflate_lent(&mut self, loan: Loan, body: Vec<u8>, before: Option<&Carry>) -> Result<Carry, SliceFailure> {
        let slicer = self.slicer.get_or_insert_with(|| Slicer::new(LIMITS));
        slicer.take_loaded(body, loan.ends?);
        let inflated = slicer.inflate(before.map(Carry::history).as_ref(), loan.traits.is_fastq, &mut self.piece);
        sort_failure(inflated).expect("inflating reads nothing").map(|()| self.finish_inflating(loan.traits, before))
    }
}
