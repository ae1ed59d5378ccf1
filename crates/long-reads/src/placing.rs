//! Makes chains of the hits, asks the contigs how many anchors each should have had, and places the reads.

use thresh_exchange::{Result, Team};
use thresh_graph::{Contigs, Sequence, UnitigEnd};
use thresh_rules::long_reads::Survey;
use thresh_rules::long_reads::placing::{self, Chain, Expected, Extent, Read};
use thresh_shuffle::{Compact, Inbox, Record, RecordList, Word, all_to_all};

use crate::anchors::{Found, hit};
use crate::bases::{load, received, store, unpack};
use crate::reads::{ReadLists, list_of};

/// Gives the placements in each chunk of the contigs, the survey of all nodes' chains, and that of this node's placements.
pub(crate) fn place(team: &Team, contigs: &Contigs, reads: &ReadLists, found: &Found) -> Result<(Inbox, [Survey; 2])> {
    let (names, words) = (contigs.names(), reads.team_words / 8);
    let (chained, questions) = all_to_all(team, names.layout(team, words), reads.numbers(), |list, outbox| {
        let (sequences, first) = (reads.lists[list].read()?, reads.first_address(team, list));
        let mut hits = vec![Vec::new(); Sequence::read_all(&sequences).count()];
        found.hits.take(list)?.records().map(hit).for_each(|(read, hit)| hits[read].push(hit));
        let (mut records, mut numbers) = (Vec::new(), 0_usize..);
        for ((address, sequence), mut hits) in (first..).zip(Sequence::read_all(&sequences)).zip(hits) {
            let (read, chains) = (Read::new(&unpack(sequence, 0..sequence.len()), address), placing::chains(&mut hits));
            (Compact(read), chains.len() as u64).write(&mut records);
            for (chain, number) in chains.iter().zip(&mut numbers) {
                let name = chain.entry.unitig();
                outbox.send(names.bucket_of(name), &Compact((name, chain.extent(read.len), list_of(first), number)))?;
                write_chain(chain, &mut records);
            }
        }
        Ok(RecordList::new(records, team.pool())?)
    })?;

    let words = questions.team_words();
    let (_, answers) = all_to_all(team, reads.layout(team, words), questions.non_empty(), |chunk, outbox| {
        let (anchors, first) = (found.anchors.of_chunk(chunk)?, names.of_local_bucket(chunk).start);
        let (questions, mut chains) = (questions.take(chunk)?, vec![0; anchors.len()]);
        let all = || questions.records::<Compact<(u64, Extent, _, usize)>>();
        all().for_each(|Compact((name, ..))| chains[(name - first) as usize] += 1);
        for Compact((name, extent, list, number)) in all() {
            let at = (name - first) as usize;
            outbox.send(list, &Compact((number, extent.expected(&anchors[at], chains[at]))))?;
        }
        Ok(())
    })?;

    let answered = team.map(chained.into_iter().enumerate().collect(), |(list, chains)| {
        let (mut answers, mut survey) = (received::<(usize, Expected)>(answers.take(list)?), Survey::default());
        answers.sort_unstable_by_key(|&(number, _)| number);
        let chained = Chained { chains, expected: store(team, answers.into_iter().map(|(_, expected)| expected))? };
        chained.for_each(|_, chains| survey.add_chains(chains))?;
        Ok((chained, survey))
    })?;
    let (chained, surveys): (Vec<_>, Vec<_>) = answered.into_iter().unzip();
    let mut own = Survey::default();
    own.contig_bases = found.contig_bases;
    let of_chains = team.all_reduce(surveys.into_iter().fold(own, Survey::merge), Survey::merge)?;

    let (surveys, placements) = all_to_all(team, names.layout(team, 2 * words), chained, |chained, outbox| {
        let (mut survey, mut all) = (Survey::default(), Vec::new());
        chained.for_each(|read, chains| {
            let placements = placing::place(read, chains, of_chains.survival());
            survey.read_bases += read.len as u64;
            survey.add_placements(&placements);
            all.extend(placements);
        })?;
        all.into_iter().try_for_each(|it| outbox.send(names.bucket_of(it.entry.unitig()), &Compact(it)))?;
        Ok(survey)
    })?;
    Ok((placements, [of_chains, surveys.into_iter().fold(Survey::default(), Survey::merge)]))
}

/// The reads of one list, each followed by its chains, and what is expected of each chain.
struct Chained {
    chains: RecordList,
    expected: RecordList,
}

impl Chained {
    fn for_each(&self, mut visit: impl FnMut(Read, &[(Chain, Expected)])) -> Result<()> {
        let (records, mut expected) = (self.chains.read()?, load(&self.expected)?.into_iter());
        let mut rest = &records[..];
        while !rest.is_empty() {
            let (Compact(read), count): (_, u64) = Record::take(&mut rest);
            visit(read, &Vec::from_iter((0..count).map(|_| take_chain(&mut rest)).zip(&mut expected)));
        }
        Ok(())
    }
}

fn write_chain(chain: &Chain, out: &mut Vec<Word>) {
    (chain.entry, chain.hits.len() as u64).write(out);
    out.extend(
        chain.hits.iter().map(|&[in_read, in_contig]| ((in_read as u64) << 32 | in_contig as u64).to_le_bytes()),
    );
}

fn take_chain(words: &mut &[Word]) -> Chain {
    let (entry, hits): (UnitigEnd, &[Word]) = Record::take(words);
    Chain {
        entry,
        hits: hits.iter().map(|&word| u64::from_le_bytes(word)).map(|it| [(it >> 32) as i32, it as i32]).collect(),
    }
}
