//! Runs the passes that remove artifacts, among the junction tables alone.
//!
//! In each step a table takes what has come, judges the junctions that this has changed, and tells the far end of each unitig of
//! any new kind. Its [passages](super::passage) make their offers. A step without offers leaves both ends of every unitig
//! with the same facts, so the next one begins a pass, and both remove it or neither does.
//!
//! A pass therefore takes two steps if no two passages are neighbours. Once few passages are left, one node or a crew finishes them,
//! within the step in which it gets them. So a small pass takes no more than two, however long its rows are. A crew cannot finish a
//! cycle. If it meets one, its work is dropped, and the passages go on as they were.
//!
//! The last passes change a few ends each, so most nodes have no part in them. The node that finishes the passages then leads those steps
//! as rounds of a single one, and [consults](Team::gather_and_consult) only the nodes that have something to do.

use parking_lot::Mutex;
use thresh_exchange::{Consult, Crew, Result, Team};
use thresh_rules::Rules;
use thresh_shuffle::{self as shuffle, BucketLayout, Channel, Compact, Inbox, Mail, Outbox, RecordBuckets, Word};

use super::Junctions;
use super::junction_table::Outcome;
use super::passage::{self, Offer, Passage, Row};
use super::schedule::{Figures, Schedule, Task};

/// One node leads the rounds that concern no more ends than the team has nodes, or than this.
const FEW_ENDS: usize = 64;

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
    /// See [`Figures::offers`].
    offers: Option<Inbox>,
    figures: Figures,
}

/// What a node tells the one that leads: its rank, its suspects and the ends that it has removed, its passages, and its kinds.
type Report = (usize, [u64; 2], Vec<Passage>, Mail);
/// What it is told: the figures of a round, its mail, and the next round or else that one.
type Order = (Figures, Mail, Schedule);

impl Junctions<'_> {
    /// Joins the bridges to their neighbours, runs the passes, and then takes out the unitigs that are left out.
    pub fn clean(&mut self, rules: &Rules, min_len: Option<usize>) -> Result<()> {
        let (team, passages) = (self.team, RecordBuckets::new(self.tables.len(), self.team.pool()));
        let mut schedule = Schedule::default();
        let mut last = take_step(team, self.layout, None, &passages, |kinds, way| {
            self.advance(rules, schedule.task, None, &passages, (kinds, way))
        })?;
        while let Some(next) = schedule.after(last.figures) {
            let layout = self.layout.with_volume(team, next.words).with_guessed_volume(team, next.likely_words());
            let crew = team.crew(next.likely_words() * size_of::<Word>() as u64);
            (schedule, last) = match crew.filter(|crew| next.may_have_passages && (crew.size() == 1 || !next.has_cycle))
            {
                Some(crew) if crew.size() == 1 => self.take_rounds_through_one(rules, next, last, &passages)?,
                crew => {
                    let advance =
                        |kinds: &Channel, way: Way| self.advance(rules, next.task, Some(last), &passages, (kinds, way));
                    (next, take_step(team, layout, crew, &passages, advance)?)
                }
            };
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

    /// Takes the `first` step and those that follow while they concern few ends, all in one. Also gives the last of them.
    fn take_rounds_through_one(
        &mut self,
        rules: &Rules,
        first: Schedule,
        before: Delivered,
        passages: &RecordBuckets,
    ) -> Result<(Schedule, Delivered)> {
        let (team, layouts) = (self.team, [self.layout; 2]);
        let mut report = |task, last| -> Result<Report> {
            let (own, mut counts) = (Mutex::default(), [0; 2]);
            let mail = Mail::of(team, layouts, |[kinds, _]| {
                counts = self.advance(rules, task, Some(last), passages, (kinds, Way::ToOne(&own)))?;
                Ok([])
            })?;
            Ok((team.rank(), counts, own.into_inner(), mail))
        };
        let open = |figures, mail: Mail| {
            mail.open(team, layouts).map(|([kinds, offers], [])| Delivered { kinds, offers: Some(offers), figures })
        };
        let (figures, mail, last) = team.gather_and_consult(
            report(first.task, before)?,
            |(figures, mail, next): Order| report(next.task, open(figures, mail)?),
            |reports, consult| lead(team, layouts, first, reports, consult),
        )?;
        Ok((last, open(figures, mail)?))
    }

    /// Does this node's part of a step. Gives its suspects, and the ends that it has removed.
    fn advance(
        &mut self,
        rules: &Rules,
        task: Task,
        last: Option<Delivered>,
        passages: &RecordBuckets,
        (kinds, way): (&Channel, Way),
    ) -> Result<[u64; 2]> {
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
    }
}

/// Finishes the passages of each round, and has the next taken if it is small. Gives the last order for each rank.
fn lead(
    team: &Team,
    layouts: [BucketLayout; 2],
    mut schedule: Schedule,
    mut reports: Vec<Report>,
    consult: &mut Consult<Report, Order>,
) -> Result<Vec<Order>> {
    let (mut suspects, is_small) =
        (vec![0; team.size()], |it: &Schedule| it.ends() <= team.size().max(FEW_ENDS) as u64);
    loop {
        let (mut passages, mut mail, mut removed) = (Vec::new(), Mail::default(), 0);
        for (rank, counts, more, sent) in reports {
            (suspects[rank], removed) = (counts[0], removed + counts[1]);
            passages.extend(more);
            mail.add(sent);
        }
        mail.add(Mail::of(team, layouts, |[_, offers]| {
            offers.with_outbox(|outbox| passage::finish_alone(passages, |it| send_offer(outbox, it))).map(|()| [])
        })?);
        let (kinds, offers) = (mail.team_words(0), Some(mail.team_words(1)));
        let figures = Figures { kinds, offers, suspects: suspects.iter().sum(), removed, was_gathered: true };
        let all = mail.by_rank(team).into_iter();
        let Some(next) = schedule.after(figures).filter(is_small) else {
            return Ok(all.map(|mail| (figures, mail, schedule)).collect());
        };
        let begins_pass = matches!(next.task, Task::BeginPass(_));
        let busy = all.enumerate().filter(|(rank, mail)| !mail.is_empty() || begins_pass && suspects[*rank] > 0);
        (schedule, reports) = (next, consult(busy.map(|(rank, mail)| (rank, (figures, mail, next))).collect())?);
    }
}

fn send_offer(outbox: &mut Outbox, offer: Offer) -> Result<()> {
    outbox.send(offer.to.table, &Compact(offer))
}

/// Takes the step in which `produce` sends the kinds and deals with the passages. It gives this node's suspects and removed ends.
fn take_step(
    team: &Team,
    layout: BucketLayout,
    crew: Option<Crew>,
    passages: &RecordBuckets,
    produce: impl FnOnce(&Channel, Way) -> Result<[u64; 2]>,
) -> Result<Delivered> {
    let mut has_cycle = false;
    let ([kinds, offers], [suspects, removed]) = match &crew {
        None => shuffle::together(team, [layout; 2], |[kinds, offers]| produce(kinds, Way::Offers(offers)))?,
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
    let (words, offered) = (kinds.team_words(), offers.as_ref().map(Inbox::team_words));
    Ok(Delivered { kinds, offers, figures: Figures { kinds: words, offers: offered, suspects, removed, was_gathered } })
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
                    _ => passage.offers().try_for_each(|offer| send_offer(outbox, offer)),
                }
            })
        })?,
    }
    Ok(staying)
}
