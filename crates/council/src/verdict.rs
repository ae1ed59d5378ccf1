//! Whether a process that has just started may sit down uninvited: a pure function of what the others report.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::record::SeatReport;
use crate::revival::{Revival, leap};
use crate::types::SeatId;
use crate::wire::{NoReply, Report};
use crate::{Config, Rank};

/// How long founding waits for nodes that have not started. They may be seeds, or hold the last council's disks.
const WAIT_FOR_ABSENT: Duration = Duration::from_secs(1);
/// How long anything waits for nodes that may be running, but do not answer.
const WAIT_FOR_SILENT: Duration = Duration::from_secs(2);

/// The latest outcome of probing each node that was asked, and this node's own report.
pub(crate) type Answers = BTreeMap<Rank, Result<Report, NoReply>>;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Too little is known, or too few are up.
    Wait,
    /// The council does not need this process, and may recruit it.
    Yield,
    /// Take the founding seat.
    Found { companions: Vec<u64> },
    /// Take the founding seat with no log, as one of two nodes.
    Inherit,
    /// Run dormant seats.
    Revive { revival: Revival, companions: Vec<u64> },
}

/// `waited` is the time since the start, or since the last verdict of `Yield`.
pub(crate) fn decide(config: &Config, answers: &Answers, waited: Duration) -> Verdict {
    let own = answers[&config.rank].as_ref().expect("a node answers itself");
    let evidence = Evidence { config, answers, own, waited };
    if own.seats.is_empty() { evidence.without_seats() } else { evidence.with_seats() }
}

struct Evidence<'a> {
    config: &'a Config,
    answers: &'a Answers,
    own: &'a Report,
    waited: Duration,
}

impl Evidence<'_> {
    fn without_seats(&self) -> Verdict {
        let Config { rank, nodes, seeds, .. } = self.config;
        if !seeds.contains(rank) {
            return Verdict::Yield;
        }
        if let Some(voucher) = self.voucher() {
            return Verdict::Found { companions: voucher.companions.clone() };
        }
        if *nodes == 2 && seeds.len() == 2 && self.seats().any(|seat| seat.last_log.is_some()) {
            // Both are in every quorum, so the other holds all that this one ever acknowledged. And with an empty log
            // this one cannot campaign before it has learnt the other's vote.
            return Verdict::Inherit;
        }
        if self.seats().any(|seat| seat.allegiance.charter.is_some()) || self.has_running_quorum() {
            return Verdict::Yield;
        }
        let seeds_up = seeds.iter().filter(|seed| matches!(self.answers.get(seed), Some(Ok(_)))).count();
        let is_plainly_new = self.answers.values().all(Result::is_ok) && self.seats().next().is_none();
        if 2 * seeds_up > seeds.len() && self.has_heard_enough() && (is_plainly_new || self.waited >= WAIT_FOR_ABSENT) {
            return Verdict::Found { companions: self.incarnations(|report| report.seats.is_empty()) };
        }
        Verdict::Wait
    }

    fn with_seats(&self) -> Verdict {
        let contenders = self.contenders(|_| true);
        let is_needed = |id| contenders.iter().any(|seat| seat.voters.iter().any(|set| set.contains(&id)));
        let dormant = self.own.seats.iter().filter(|seat| !seat.running);
        let seats: Vec<_> = dormant.filter(|seat| is_needed(seat.id)).collect();
        let vote = self.seats().filter_map(|seat| seat.vote).max();
        match self.voucher() {
            // A process that was recruited since it was vouched for has no more use for its old seats.
            Some(voucher) if !seats.is_empty() && self.own.seats.iter().all(|seat| !seat.running) => {
                // The voucher has made the leap for all.
                let revival = Revival::new(&seats, &contenders, vote);
                Verdict::Revive { revival, companions: voucher.companions.clone() }
            }
            _ if self.has_running_quorum() => Verdict::Yield,
            _ if seats.is_empty() || !self.has_heard_enough() => Verdict::Wait,
            _ => {
                let companions = self.incarnations(|report| report.seats.iter().any(|seat| !seat.running));
                Verdict::Revive {
                    revival: Revival::new(&seats, &contenders, Some(leap(vote, &companions))),
                    companions,
                }
            }
        }
    }

    fn reports(&self) -> impl Iterator<Item = &Report> {
        self.answers.values().flatten()
    }

    fn seats(&self) -> impl Iterator<Item = &SeatReport> {
        self.reports().flat_map(|report| &report.seats)
    }

    fn incarnations(&self, include: impl Fn(&Report) -> bool) -> Vec<u64> {
        self.reports().filter(|report| include(report)).map(|report| report.incarnation).collect()
    }

    /// Those who start together decide at slightly different times. The first must not shut the others out.
    fn voucher(&self) -> Option<&Report> {
        let mut others = self.reports().filter(|report| report.incarnation != self.own.incarnation);
        others.find(|report| report.companions.contains(&self.own.incarnation))
    }

    fn has_heard_enough(&self) -> bool {
        self.waited >= WAIT_FOR_SILENT || !self.answers.values().any(|answer| matches!(answer, Err(NoReply::Silent)))
    }

    fn has_running_quorum(&self) -> bool {
        // Hearsay counts only if the leader cannot be asked, and its own word only if it may still have its quorum.
        let is_credible = |leader| match self.answers.get(&leader) {
            Some(Ok(report)) => {
                report.leader == Some(leader)
                    && report.seats.iter().any(|seat| seat.running && is_quorum(seat, |id| self.may_be_running(id)))
            }
            Some(Err(NoReply::Gone)) => false,
            Some(Err(NoReply::Silent)) | None => true,
        };
        self.reports().filter_map(|report| report.leader).any(is_credible)
            || !self.contenders(|seat| seat.running).is_empty()
    }

    fn may_be_running(&self, id: SeatId) -> bool {
        match self.answers.get(&id.rank) {
            Some(Ok(report)) => report.seats.iter().any(|seat| seat.id == id && seat.running),
            Some(Err(NoReply::Gone)) => false,
            Some(Err(NoReply::Silent)) | None => true,
        }
    }

    /// The seats that would win an election among those that `takes_part`, by Raft's rules.
    fn contenders(&self, takes_part: impl Fn(&SeatReport) -> bool) -> Vec<&SeatReport> {
        let seats: Vec<_> = self.seats().filter(|seat| takes_part(seat)).collect();
        let would_win = |contender: &&SeatReport| {
            let is_behind = |seat: &SeatReport| {
                seat.last_log <= contender.last_log && seat.allegiance.admits(contender.allegiance.charter)
            };
            let supports = |id| seats.iter().any(|seat| seat.id == id && is_behind(seat));
            contender.voters.iter().any(|set| set.contains(&contender.id)) && is_quorum(contender, supports)
        };
        seats.iter().copied().filter(would_win).collect()
    }
}

/// Whether those that `counts` are a quorum in the eyes of `seat`.
fn is_quorum(seat: &SeatReport, counts: impl Fn(SeatId) -> bool) -> bool {
    seat.voters.iter().all(|set| 2 * set.iter().filter(|&&id| counts(id)).count() > set.len())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Allegiance;
    use crate::types::{LeaderId, LogId};

    type Answer = Result<Report, NoReply>;

    const GONE: Answer = Err(NoReply::Gone);
    const SILENT: Answer = Err(NoReply::Silent);

    fn blank() -> Answer {
        Ok(Report::default())
    }

    fn seated(running: bool, entries: u64, voters: &[&[Rank]]) -> Answer {
        let voters = voters.iter().map(|set| set.iter().map(|&rank| SeatId::founding(rank)).collect()).collect();
        let last_log = Some(LogId::new(LeaderId { term: 1, node_id: SeatId::default() }, entries));
        let allegiance = Allegiance { charter: (entries > 0).then_some(7), is_settled: entries > 0 };
        let seat = SeatReport { id: SeatId::default(), running, allegiance, vote: None, last_log, voters };
        Ok(Report { seats: vec![seat], ..Report::default() })
    }

    fn dormant() -> Answer {
        seated(false, 5, &[&[0, 1, 2]])
    }

    fn running() -> Answer {
        seated(true, 5, &[&[0, 1, 2]])
    }

    /// The verdicts of rank 0, at once and after a long wait. Incarnations equal ranks, and up to three are seeds.
    fn verdicts<const NODES: usize>(answers: [Answer; NODES]) -> [&'static str; 2] {
        let mut answers: Answers = (0..).zip(answers).collect();
        for (&rank, report) in answers.iter_mut().filter_map(|(rank, answer)| Some((rank, answer.as_mut().ok()?))) {
            report.incarnation = rank.into();
            report.seats.iter_mut().for_each(|seat| seat.id.rank = rank);
        }
        let nodes = NODES as u32;
        let config = Config { rank: 0, incarnation: 0, nodes, seeds: (0..nodes.min(3)).collect(), job: 0 };
        [Duration::ZERO, WAIT_FOR_SILENT].map(|waited| match decide(&config, &answers, waited) {
            Verdict::Wait => "wait",
            Verdict::Yield => "yield",
            Verdict::Found { .. } => "found",
            Verdict::Inherit => "inherit",
            Verdict::Revive { .. } => "revive",
        })
    }

    #[test]
    fn founding_needs_everyone_or_patience_and_a_majority() {
        assert_eq!(verdicts([blank()]), ["found"; 2]);
        assert_eq!(verdicts([blank(), blank(), blank()]), ["found"; 2]);
        assert_eq!(verdicts([blank(), blank(), GONE]), ["wait", "found"]);
        assert_eq!(verdicts([blank(), blank(), blank(), SILENT]), ["wait", "found"]);
        assert_eq!(verdicts([blank(), seated(true, 0, &[&[0, 1, 2]]), GONE]), ["wait", "found"]);
        assert_eq!(verdicts([blank(), GONE, GONE, blank()]), ["wait"; 2]);
    }

    #[test]
    fn any_trace_of_a_ledger_prevents_a_second() {
        assert_eq!(verdicts([blank(), blank(), dormant()]), ["yield"; 2]);
        assert_eq!(verdicts([blank(), blank(), blank(), seated(false, 9, &[&[3, 4, 5]])]), ["yield"; 2]);
    }

    #[test]
    fn a_companion_may_sit_down_late() {
        let vouching = |companion| running().map(|report| Report { companions: vec![companion], ..report });
        assert_eq!(verdicts([blank(), vouching(0), running()]), ["found"; 2]);
        assert_eq!(verdicts([dormant(), vouching(0), running()]), ["revive"; 2]);
        assert_eq!(verdicts([blank(), vouching(99), running()]), ["yield"; 2]);
    }

    #[test]
    fn a_seat_stays_dormant_while_a_quorum_runs() {
        let following = || running().map(|report| Report { leader: Some(2), ..report });
        assert_eq!(verdicts([dormant(), running(), running()]), ["yield"; 2]);
        assert_eq!(verdicts([dormant(), following(), SILENT]), ["yield"; 2]);
        assert_eq!(verdicts([dormant(), following(), GONE]), ["revive"; 2]);
        assert_eq!(verdicts([dormant(), SILENT, following()]), ["yield"; 2]);
        assert_eq!(verdicts([dormant(), GONE, following()]), ["revive"; 2]);
    }

    #[test]
    fn a_seat_is_revived_when_that_makes_a_quorum() {
        assert_eq!(verdicts([dormant(), dormant(), blank()]), ["revive"; 2]);
        assert_eq!(verdicts([dormant(), running(), SILENT]), ["wait", "revive"]);
        assert_eq!(verdicts([dormant(), blank(), GONE]), ["wait"; 2]);
        let successors = || seated(false, 9, &[&[1, 2, 3]]);
        assert_eq!(verdicts([dormant(), successors(), successors(), GONE]), ["wait"; 2]);
    }

    #[test]
    fn a_change_of_voters_needs_both_majorities() {
        let joint = || seated(true, 6, &[&[0, 1, 2], &[1, 2, 3]]);
        assert_eq!(verdicts([dormant(), joint(), GONE, joint()]), ["revive"; 2]);
        assert_eq!(verdicts([dormant(), joint(), GONE, GONE]), ["wait"; 2]);
    }

    #[test]
    fn one_of_two_nodes_may_return_empty() {
        assert_eq!(verdicts([blank(), seated(true, 5, &[&[0, 1]])]), ["inherit"; 2]);
        assert_eq!(verdicts([blank(), GONE]), ["wait"; 2]);
    }
}
