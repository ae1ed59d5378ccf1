//! The junctions' side of cleaning: which unitig ends meet where, and what that means for each of them.

use thresh_dna::Kmer;
use thresh_exchange::Result;
use thresh_rules::{Coverage, Rules};

use crate::end_record::EndRecord;
use crate::sequence::Word;
use crate::shuffle::Outbox;

/// What is asked of the junctions that changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Question {
    /// Whether they hold the suspect unitigs that end there. Nothing is glued: the graph is compact, so the only
    /// junction that could be passed is the cut of a cycle, which must stay.
    Held,
    /// Whether they can now be passed and, if not, whom they hold.
    Passable,
    /// Whom they doubt, now that the graph is final. This alone is asked of the junctions that did not change too.
    Doubted,
}

/// What a junction tells one end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Answer {
    /// It does not keep the unitig in the graph.
    Loose,
    /// It does.
    Held,
    /// The unitig is to be glued here.
    Open,
    /// The unitig is not to be written.
    Doubted,
}

impl Answer {
    fn send<const W: usize>(self, to: &EndRecord<W>, outbox: &mut Outbox) -> Result<()> {
        outbox.push(to.home, &[(to.end << 2 | self as u64).to_le_bytes()])
    }

    /// Also gives the number of the end that it is for.
    pub fn read(record: Word) -> (usize, Self) {
        let word = u64::from_le_bytes(record) as usize;
        (word >> 2, [Self::Loose, Self::Held, Self::Open, Self::Doubted][word & 3])
    }
}

/// The unitig ends at one bucket's junctions.
#[derive(Clone, Default)]
pub(super) struct JunctionTable<const W: usize> {
    /// In the order of their junctions.
    visits: Vec<EndRecord<W>>,
}

impl<const W: usize> JunctionTable<W> {
    /// Takes in sorted news, and answers for each junction in it.
    ///
    /// An end is known by its k-mer. The outer ends of glued unitigs thus need no is_removed: the new unitig's replace
    /// them.
    pub fn update(
        &mut self,
        news: &[EndRecord<W>],
        question: Question,
        rules: &Rules,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let mut updated = Vec::with_capacity(self.visits.len().max(news.len()));
        let mut old = &self.visits[..];
        for news in news.chunk_by(EndRecord::meets) {
            let junction = news[0].touch.junction;
            updated.extend_from_slice(take_while(&mut old, |visit| visit.touch.junction < junction));
            let start = updated.len();
            let is_news = |old: &EndRecord<W>| {
                news.iter().any(|new| (new.touch.enters, new.base) == (old.touch.enters, old.base))
            };
            updated.extend(
                take_while(&mut old, |visit| visit.touch.junction == junction).iter().filter(|old| !is_news(old)),
            );
            updated.extend(news.iter().filter(|new| !new.is_removed));
            match &updated[start..] {
                pair @ [one, other] if question == Question::Passable && one.touch.enters != other.touch.enters => {
                    pair.iter().try_for_each(|visit| Answer::Open.send(visit, outbox))?;
                    updated.truncate(start);
                }
                _ if question == Question::Doubted => {}
                meeting => judge(meeting, rules, outbox)?,
            }
        }
        updated.extend_from_slice(old);
        self.visits = updated;
        if question == Question::Doubted {
            self.visits.chunk_by(EndRecord::meets).try_for_each(|meeting| doubt(meeting, rules, outbox))?;
        }
        Ok(())
    }

    /// The junctions from which no unitig leads on, each on the strand that faces away from the graph.
    pub fn dead_ends(&self, k: usize) -> Vec<Kmer<W>> {
        let is_dead = |meeting: &&[EndRecord<W>]| !meeting.iter().any(|other| meeting[0].touch.faces(&other.touch));
        let touches = self.visits.chunk_by(EndRecord::meets).filter(is_dead).map(|meeting| meeting[0].touch);
        touches
            .map(|touch| if touch.enters { touch.junction } else { touch.junction.reverse_complement(k - 1) })
            .collect()
    }
}

/// Tells the suspects at one junction whether it holds them. The others stay whatever it says.
fn judge<const W: usize>(meeting: &[EndRecord<W>], rules: &Rules, outbox: &mut Outbox) -> Result<()> {
    for suspect in meeting.iter().filter(|visit| rules.could_be_error(visit.weight)) {
        let held = suspect.weight.is_held(leads_on(suspect, meeting), rivals(suspect, meeting));
        let answer = if held { Answer::Held } else { Answer::Loose };
        answer.send(suspect, outbox)?;
    }
    Ok(())
}

/// Tells the contigs that one junction doubts. Those that are too short are left out whatever it says.
fn doubt<const W: usize>(meeting: &[EndRecord<W>], rules: &Rules, outbox: &mut Outbox) -> Result<()> {
    let is_likely_error = |visit: &&EndRecord<W>| {
        rules.is_long_enough(visit.weight)
            && rules.is_likely_error(visit.weight, leads_on(visit, meeting), rivals(visit, meeting))
    };
    meeting.iter().filter(is_likely_error).try_for_each(|visit| Answer::Doubted.send(visit, outbox))
}

fn leads_on<const W: usize>(visit: &EndRecord<W>, meeting: &[EndRecord<W>]) -> bool {
    meeting.iter().any(|other| visit.touch.faces(&other.touch))
}

/// The unitigs on the same side of the junction, this one too.
fn rivals<const W: usize>(visit: &EndRecord<W>, meeting: &[EndRecord<W>]) -> impl Iterator<Item = Coverage> {
    meeting.iter().filter(|other| other.touch.enters == visit.touch.enters).map(|rival| rival.weight)
}

fn take_while<'a, T>(items: &mut &'a [T], wanted: impl Fn(&T) -> bool) -> &'a [T] {
    let (taken, rest) = items.split_at(items.iter().take_while(|item| wanted(item)).count());
    *items = rest;
    taken
}
