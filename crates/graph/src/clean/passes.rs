//! Runs the passes that remove artifacts, among the junction tables alone.
//!
//! In each step a table takes what has come, judges the junctions that this has changed, and tells the far end of each unitig of
//! any new kind. Its [passages](super::passage) make their offers. A step without offers leaves both ends of every unitig
//! with the same facts, so the next one begins a pass, and both remove it or neither does.
//!
//! A pass therefore takes two steps if no two passages are neighbours. Once few passages are left, one node or a crew finishes them,
//! within the step in which it gets them. So a small pass takes no more than two, however long its rows are. A crew cannot finish a
//! cycle. If it meets one, its work is dropped, and the passages go on as they were.

use parking_lot::Mutex;
use thresh_exchange::{Crew, Result, Team};
use thresh_rules::{CAUTIOUS_PASSES, MOST_CLEANING_PASSES, Rules};
use thresh_shuffle::{self as shuffle, BucketLayout, Channel, Compact, Inbox, Outbox, RecordBuckets, Word};

use super::Junctions;
use super::junction_table::Outcome;
use super::passage::{self, Offer, Passage, Row};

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

/// Where the passages go in a step.
#[derive(Clone, Copy)]
enum Way<'a, 'b> {
    /// They stay, and send their offers on this channel.
    Offers(&'a Channel<'b>),
    ToOne(&'a Mutex<Vec<Passage>>),
    ToCrew(&'a Channel<'b>),
}

/// What a step has delivered.
struct Delivered {
    kinds: Inbox,
    /// There are none if the passages have to go on from where they were before this step.
    offers: Option<Inbox>,
    /// The team's suspects, and the ends that it has removed.
    suspects: u64,
    removed: u64,
    /// Whether a crew has finished all passages.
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
        let (mut task, mut next_pass, mut words, mut has_cycle) = (Task::JudgeAll, 0, 0, false);
        let mut last = self.step(rules, self.layout, task, None, None, &passages)?;
        loop {
            if let Task::BeginPass(pass) = task {
                // After a pass that removes nothing, the other cautious passes would do the same.
                let if_idle = if pass < CAUTIOUS_PASSES { CAUTIOUS_PASSES } else { MOST_CLEANING_PASSES };
                next_pass = if last.removed > 0 { pass + 1 } else { if_idle };
            }
            has_cycle |= last.offers.is_none();
            (task, words) = match (last.offers.as_ref().map(Inbox::team_words), last.suspects + last.kinds.team_words())
            {
                (None, _) => (Task::Offer, words),
                (Some(0), suspects) if suspects == 0 || next_pass == MOST_CLEANING_PASSES => break,
                (Some(0), suspects) => (Task::BeginPass(next_pass), WORDS_PER_SUSPECT * suspects),
                (Some(offered), _) => (Task::Offer, WORDS_PER_OFFERED_WORD * offered),
            };
            has_cycle &= matches!(task, Task::Offer);
            let likely_words = words / WORDS_PER_OFFERED_WORD;
            let layout = self.layout.with_volume(team, words).with_guessed_volume(team, likely_words);
            let crew = team.crew(likely_words * size_of::<Word>() as u64);
            let crew = crew.filter(|crew| last.has_passages(task) && (crew.size() == 1 || !has_cycle));
            last = self.step(rules, layout, task, crew, Some(last), &passages)?;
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
        crew: Option<Crew>,
        last: Option<Delivered>,
        passages: &RecordBuckets,
    ) -> Result<Delivered> {
        let (team, verdicts) = (self.team, &self.verdicts);
        let has_mail = |inbox: &Inbox, index| inbox.buckets().words_in(index) > 0;
        // The other tables are not touched, so they stay on disk if they have been spilled.
        let busy = self.tables.iter_mut().enumerate().filter(|(index, table)| {
            last.as_ref()
                .is_none_or(|last| has_mail(&last.kinds, *index) || last.offers.iter().any(|it| has_mail(it, *index)))
                || passages.words_in(*index) > 0
                || matches!(task, Task::BeginPass(_)) && table.suspects > 0
        });
        let (busy, own_suspects) = (Vec::from_iter(busy), &mut self.suspects);
        let produce = |kinds: &Channel, way: Way| {
            *own_suspects -= busy.iter().map(|(_, table)| table.suspects).sum::<u64>();
            let counts = team.map(busy, |(index, table)| {
                let (mut outcome, mut mail, mut removed) = (Outcome::default(), None, 0);
                if let Some(last) = &last {
                    outcome.passages = passages.take(index)?.records().map(|Compact(passage)| passage).collect();
                    let (kinds, mut offers) = (last.kinds.take(index)?, Vec::new());
                    if let Some(inbox) = &last.offers {
                        let arrived = inbox.take(index)?.records().map(|Compact(offer)| offer).collect();
                        offers = passage::end_round(&mut outcome.passages, arrived);
                    }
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
                passages.append(index, &send(outcome, kinds, way)?)?;
                Ok([table.suspects, removed])
            })?;
            *own_suspects += counts.iter().map(|it| it[0]).sum::<u64>();
            Ok([*own_suspects, counts.iter().map(|it| it[1]).sum()])
        };
        take_step(team, layout, crew, passages, produce)
    }
}

/// Takes the step in which `produce` sends the kinds and deals with the passages. It gives this node's suspects and removed ends.
fn take_step(
    team: &Team,
    layout: BucketLayout,
    crew: Option<Crew>,
    passages: &RecordBuckets,
    produce: impl FnOnce(&Channel, Way) -> Result<[u64; 2]>,
) -> Result<Delivered> {
    let send_offer = |outbox: &mut Outbox, offer: Offer| outbox.send(offer.to.table, &Compact(offer));
    let mut has_cycle = false;
    let ([kinds, offers], [suspects, removed]) = match &crew {
        None => shuffle::together(team, [layout; 2], |[kinds, offers]| produce(kinds, Way::Offers(offers)))?,
        Some(crew) if crew.size() == 1 => shuffle::through_one(
            team,
            [layout; 2],
            |[kinds, _], all| produce(kinds, Way::ToOne(all)),
            |[_, offers], all| offers.with_outbox(|outbox| passage::finish_alone(all, |it| send_offer(outbox, it))),
        )?,
        Some(crew) => {
            let ([kinds, offers, cycles], numbers) = shuffle::join_rows(
                team,
                crew,
                [layout; 3],
                |[kinds, ..], work| produce(kinds, Way::ToCrew(work)),
                |[_, offers, cycles], row: Row, is_cycle| match is_cycle {
                    true => cycles.with_outbox(|outbox| outbox.send(0, &0)),
                    false => offers.with_outbox(|outbox| row.offers().try_for_each(|it| send_offer(outbox, it))),
                },
            )?;
            has_cycle = cycles.team_words() > 0;
            (0..passages.count()).filter(|_| !has_cycle).for_each(|index| passages.clear(index));
            ([kinds, offers], numbers)
        }
    };
    let (offers, was_gathered) = ((!has_cycle).then_some(offers), crew.is_some() && !has_cycle);
    Ok(Delivered { kinds, offers, suspects, removed, was_gathered })
}

/// Sends what one table has to tell other junctions. Gives the records of the passages that may have to go on.
fn send(outcome: Outcome, kinds: &Channel, way: Way) -> Result<Vec<Word>> {
    kinds.with_outbox(|outbox| outcome.kinds.iter().try_for_each(|(table, kind)| outbox.send(*table, kind)))?;
    let mut staying = Vec::new();
    match way {
        Way::ToOne(all) => all.lock().extend(outcome.passages),
        Way::Offers(channel) | Way::ToCrew(channel) => channel.with_outbox(|outbox| {
            outcome.passages.iter().try_for_each(|passage| {
                Compact(passage).append_to(&mut staying);
                match way {
                    Way::ToCrew(_) => passage.hand_over(outbox),
                    _ => passage.offers().try_for_each(|offer| outbox.send(offer.to.table, &Compact(offer))),
                }
            })
        })?,
    }
    Ok(staying)
}
