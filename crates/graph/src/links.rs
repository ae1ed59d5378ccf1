//! Finds the links of `graph.gfa`: every contig end visits the owner of its junction, who answers with its links.

use thresh_exchange::{Result, Team};
use thresh_rules::format::Link;

use crate::contigs::Contigs;
use crate::end_record::EndRecord;
use crate::shuffle::{self, BucketLayout};

/// The link that leaves by one end and enters by another.
fn link_of([from, to]: [u64; 2]) -> Link {
    Link { from: (from / 2, from % 2 == 0), to: (to / 2, to % 2 == 1) }
}

/// The links that are written under each chunk's contigs, in order. `names` has the first name in each chunk.
pub(crate) fn links<const W: usize>(
    team: &Team,
    contigs: &Contigs,
    names: &[u64],
    total: u64,
) -> Result<Vec<Vec<Link>>> {
    let words = 2 * total * EndRecord::<W>::WORDS as u64;
    let layout = BucketLayout::for_words(team, words);
    let (_, visits) = shuffle::shuffle(team, layout, (0..names.len()).collect(), |chunk, outbox| {
        let home = contigs.layout.bucket_id(team.rank(), chunk);
        let mut named = (names[chunk]..).zip(contigs.chunks[chunk].contigs());
        named.try_for_each(|(name, contig)| EndRecord::<W>::send_both(&contig, contigs.k, home, name, false, outbox))
    })?;

    let (_, answers) =
        shuffle::shuffle(team, contigs.layout.with_volume(team, words), visits.buckets(), |runs, outbox| {
            for meeting in EndRecord::<W>::sorted(&runs).chunk_by(EndRecord::meets) {
                for (from, to) in meeting.iter().flat_map(|from| meeting.iter().map(move |to| (from, to))) {
                    if from.touch.faces(&to.touch) && link_of([from.end, to.end]).is_written() {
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
