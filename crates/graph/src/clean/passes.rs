//! Runs the passes that remove artifacts, among the junction tables alone.
//!
//! In each step a table takes what has come, judges the junctions that this has changed, and tells the far end of each unitig of
//! any new kind. Its [passages](super::passage) make their offers. A step without offers leaves both ends of every unitig
//! with the same facts, so the next one begins a pass, and both remove it or neither does.
//!
//! A pass therefore takes two steps if no two passages are neighbours. Once few passages are left, one node finishes them
//! alone, within the step in which it gets them. So a small pass never takes more than two.

use parking_lot::Mutex;
use thresh_exchange::Result;
use thresh_rules::{CAUTIOUS_PASSES, MOST_CLEANING_PASSES, Rules};
use thresh_shuffle::{self as shuffle, BucketLayout, Channel, Compact, Inbox, Record, RecordBuckets, Word};

use super::Junctions;
use super::junction_table::Outcome;
use super::passage::{self, Passage};

/// The words that a step sends at most for each suspect, and for each word of kinds that has come.
const WORDS_PER_SUSPECT: u64 = 16;
/// The same for each word of offers or of passages.
const WORDS_PER_OFFERED_WORD: u64 = 4;

/// What the tables do in a step, apart from taking what has come.
#[derive(Clone, Copy)]
enum Task {
    JudgeAll,
    BeginPass(usize),
    Offer,
}

/// What a step has delivered.
struct Delivered {
    kinds: Inbox,
    offers: Inbox,
    /// The team's suspects, and the ends that it has removed.
    suspects: u64,
    removed: u64,
    /// Whether one node has finished all passages.
    was_gathered: bool,
}

impl Delivered {
    /// Whether there may be any passages in the next step.
    fn has_passages(&self, next: Task) -> bool {
        !self.was_gathered || matches!(next, Task::BeginPass(_))
    }
}

impl Junctions<'_> {
    /// Joins the bridges to their neighbours, runs the passes, and then takes out the unitigs that are left out.
    pub fn clean(&mut self, rules: &Rules, min_len: Option<usize>) -> Result<()> {
        let (team, passages) = (self.team, RecordBuckets::new(self.tables.len(), self.team.pool()));
        let (mut task, mut next_pass) = (Task::JudgeAll, 0);
        let mut last = self.step(rules, self.layout, task, false, None, &passages)?;
        loop {
            if let Task::BeginPass(pass) = task {
                // After a pass that removes nothing, the other cautious passes would do the same.
                let if_idle = if pass < CAUTIOUS_PASSES { CAUTIOUS_PASSES } else { MOST_CLEANING_PASSES };
                next_pass = if last.removed > 0 { pass + 1 } else { if_idle };
            }
            let words;
            (task, words) = match (last.offers.team_words(), last.suspects + last.kinds.team_words()) {
                (0, suspects) if suspects == 0 || next_pass == MOST_CLEANING_PASSES => break,
                (0, suspects) => (Task::BeginPass(next_pass), WORDS_PER_SUSPECT * suspects),
                (offered, _) => (Task::Offer, WORDS_PER_OFFERED_WORD * offered),
            };
            let likely_words = words / WORDS_PER_OFFERED_WORD;
            let layout = self.layout.with_volume(team, words).with_guessed_volume(team, likely_words);
            let gathers = last.has_passages(task) && team.gatherer(likely_words * size_of::<Word>() as u64).is_some();
            last = self.step(rules, layout, task, gathers, Some(last), &passages)?;
        }
        team.map(self.tables.iter_mut().enumerate().collect(), |(index, table)| {
            let (kinds, mut outcome) = (last.kinds.take(index)?, Outcome::default());
            table.cell.update(|table| {
                table.receive(&kinds, Vec::new(), rules, &mut outcome);
                table.filter(rules, min_len, &mut outcome);
            })?;
            Ok(self.verdicts.append(index, &outcome.verdicts)?)
        })?;
        Ok(())
    }

    fn step(
        &mut self,
        rules: &Rules,
        layout: BucketLayout,
        task: Task,
        gathers: bool,
        last: Option<Delivered>,
        passages: &RecordBuckets,
    ) -> Result<Delivered> {
        let (team, verdicts) = (self.team, &self.verdicts);
        let has_mail = |inbox: &Inbox, index| inbox.buckets().words_in(index) > 0;
        // The other tables are not touched, so they stay on disk if they have been spilled.
        let busy = self.tables.iter_mut().enumerate().filter(|(index, table)| {
            last.as_ref().is_none_or(|last| has_mail(&last.kinds, *index) || has_mail(&last.offers, *index))
                || passages.words_in(*index) > 0
                || matches!(task, Task::BeginPass(_)) && table.suspects > 0
        });
        let (busy, own_suspects) = (Vec::from_iter(busy), &mut self.suspects);
        let produce = |channels: &[Channel; 2], gathered: Option<&Mutex<Vec<Passage>>>| {
            *own_suspects -= busy.iter().map(|(_, table)| table.suspects).sum::<u64>();
            let counts = team.map(busy, |(index, table)| {
                let (mut outcome, mut mail, mut removed) = (Outcome::default(), None, 0);
                if let Some(last) = &last {
                    outcome.passages = passages.take(index)?.records().map(|Compact(passage)| passage).collect();
                    let offers = last.offers.take(index)?.records().map(|Compact(offer)| offer).collect();
                    let (kinds, offers) = (last.kinds.take(index)?, passage::end_round(&mut outcome.passages, offers));
                    mail = (!kinds.is_empty() || !offers.is_empty()).then_some((kinds, offers));
                }
                if mail.is_some() || matches!(task, Task::JudgeAll | Task::BeginPass(_)) {
                    table.suspects = table.cell.update(|table| {
                        mail.into_iter().for_each(|(kinds, offers)| table.receive(&kinds, offers, rules, &mut outcome));
                        match task {
                            Task::JudgeAll => table.judge_all(rules, &mut outcome),
                            Task::BeginPass(pass) => removed = table.remove_artifacts(rules, pass, &mut outcome) as u64,
                            Task::Offer => (),
                        }
                        table.suspects.len() as u64
                    })?;
                }
                verdicts.append(index, &outcome.verdicts)?;
                passages.append(index, &send(outcome, channels, gathered)?)?;
                Ok([table.suspects, removed])
            })?;
            *own_suspects += counts.iter().map(|it| it[0]).sum::<u64>();
            Ok([*own_suspects, counts.iter().map(|it| it[1]).sum()])
        };
        let finish = |[_, offers]: &[Channel; 2], all| {
            offers.with_outbox(|outbox| passage::finish_alone(all, |it| outbox.send(it.to.table, &Compact(it))))
        };
        let ([kinds, offers], [suspects, removed]) = match gathers {
            true => shuffle::through_one(team, [layout; 2], |channels, all| produce(channels, Some(all)), finish)?,
            false => shuffle::together(team, [layout; 2], |channels| produce(channels, None))?,
        };
        Ok(Delivered { kinds, offers, suspects, removed, was_gathered: gathers })
    }
}

/// Sends what one table has to tell other junctions. Gives the records of its passages, unless those are `gathered`.
fn send(outcome: Outcome, [kinds, offers]: &[Channel; 2], gathered: Option<&Mutex<Vec<Passage>>>) -> Result<Vec<Word>> {
    kinds.with_outbox(|outbox| outcome.kinds.iter().try_for_each(|(table, kind)| outbox.send(*table, kind)))?;
    let mut staying = Vec::new();
    match gathered {
        Some(all) => all.lock().extend(outcome.passages),
        None => offers.with_outbox(|outbox| {
            outcome.passages.into_iter().map(Compact).try_for_each(|passage| {
                passage.write(&mut staying);
                passage.0.offers().try_for_each(|offer| outbox.send(offer.to.table, &Compact(offer)))
            })
        })?,
    }
    Ok(staying)
}
