//! Finds the links of `graph.gfa`: every contig end visits the owner of its junction, who answers with its links.

use thresh_dna::Kmer;
use thresh_exchange::{Result, Team};
use thresh_rules::format::Link;

use crate::contigs::Contigs;
use crate::junction::Touch;
use crate::mail::{self, Address, Routes};
use crate::sequence::Word;

/// A contig end at its junction.
#[derive(Clone, Copy)]
struct Visit<const W: usize> {
    touch: Touch<W>,
    /// Twice the contig's name, plus the end.
    end: u64,
    /// The contig's chunk.
    home: Address,
}

impl<const W: usize> Visit<W> {
    const WORDS: usize = W + 2;

    fn write(&self, out: &mut Vec<Word>) {
        let rest = u64::from(self.home) << 2 | u64::from(self.touch.palindrome) << 1 | u64::from(self.touch.enters);
        out.extend(self.touch.junction.0.into_iter().chain([self.end, rest]).map(u64::to_le_bytes));
    }

    fn read(record: &[Word]) -> Self {
        let word = |at: usize| u64::from_le_bytes(record[at]);
        let (junction, rest) = (Kmer(std::array::from_fn(word)), word(W + 1));
        let touch = Touch { junction, enters: rest & 1 != 0, palindrome: rest & 2 != 0 };
        Self { touch, end: word(W), home: (rest >> 2) as Address }
    }
}

/// The link that leaves by one end and enters by another.
fn link_of([from, to]: [u64; 2]) -> Link {
    Link { from: (from / 2, from % 2 == 0), to: (to / 2, to % 2 == 1) }
}

/// The links that are written under each chunk's contigs, in order. `names` has the first name in each chunk.
pub(crate) fn find<const W: usize>(
    team: &Team,
    contigs: &Contigs,
    names: &[u64],
    total: u64,
) -> Result<Vec<Vec<Link>>> {
    let routes = Routes::for_words(team, 2 * total * Visit::<W>::WORDS as u64);
    let (_, visits) = mail::shuffle(team, routes, (0..names.len()).collect(), |chunk, outbox| {
        let (home, mut record) = (contigs.routes.address(team.rank(), chunk), Vec::new());
        for (name, contig) in (names[chunk]..).zip(contigs.chunks[chunk].contigs()) {
            for end in 0..2 {
                let touch = Touch::<W>::at(&contig, end, contigs.k);
                record.clear();
                Visit { touch, end: 2 * name + end as u64, home }.write(&mut record);
                outbox.push(routes.address_of(touch.junction.digest()), &record)?;
            }
        }
        Ok(())
    })?;

    let (_, answers) = mail::shuffle(team, contigs.routes, visits.buckets(), |runs, outbox| {
        let mut visits: Vec<_> =
            runs.iter().flat_map(|run| run.chunks(Visit::<W>::WORDS)).map(Visit::<W>::read).collect();
        visits.sort_unstable_by_key(|visit| visit.touch.junction);
        for meeting in visits.chunk_by(|left, right| left.touch.junction == right.touch.junction) {
            for (from, to) in meeting.iter().flat_map(|from| meeting.iter().map(move |to| (from, to))) {
                let overlap = from.touch.palindrome || from.touch.enters != to.touch.enters;
                if overlap && link_of([from.end, to.end]).is_written() {
                    outbox.push(from.home, &[from.end, to.end].map(u64::to_le_bytes))?;
                }
            }
        }
        Ok(())
    })?;
    drop(visits);

    team.map(answers.buckets(), |runs| {
        let ends = runs.iter().flat_map(|run| run.as_chunks().0);
        let mut links: Vec<_> = ends.map(|ends| link_of(ends.map(u64::from_le_bytes))).collect();
        links.sort_unstable();
        Ok(links)
    })
}
