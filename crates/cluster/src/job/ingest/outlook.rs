//! Decides what a team does about its [late readers](super::late_readers). Every member works out the same.

use serde::{Deserialize, Serialize};
use thresh_assembly::ReadSoFar;

/// A reader matters if it needs this share of the time so far again. Guessing k takes about half as long.
const LEAST_TAIL: f64 = 0.25;
/// Others take over only if one needs this share, since they begin its compressed files anew.
const LEAST_TAIL_TO_RELIEVE: f64 = 1.0;
/// To begin early, those that have finished must have this share of the reads.
const LEAST_READ_SHARE: f64 = 0.7;
/// A late reader that has less than this share of the median speed gets fewer shards.
const SLOW: f64 = 0.8;
const FULL_SHARE: f64 = 1000.0;

/// How far one member has come when the team meets.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Standing {
    /// The text that it was given to read, as far as the sizes of the files show.
    pub text_bytes: u64,
    pub batches: usize,
    /// The k-mers in those, of the length of a centre.
    pub centres: u64,
    /// For how long it has read.
    pub seconds: f64,
    pub is_done: bool,
    pub threads: usize,
    /// Whether most members can read its files.
    pub is_replaceable: bool,
    /// Whether it has room for a head start, and the job would use one.
    pub may_start_early: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Outlook {
    Wait,
    /// These ranks stop reading, and the others read the rest.
    Relieve(Vec<usize>),
    /// `shares` are those of the shards, and so many members are `late`.
    StartEarly {
        so_far: ReadSoFar,
        shares: Vec<u64>,
        late: usize,
    },
}

impl Outlook {
    pub fn of(all: &[Standing]) -> Self {
        let (done, late): (Vec<&Standing>, Vec<_>) = all.iter().partition(|it| it.is_done);
        let (centres, text) = done.iter().fold((0, 0), |sums, it| (sums.0 + it.centres, sums.1 + it.text_bytes));
        let expected = |it: &Standing| (it.text_bytes as f64 * centres as f64 / text as f64).max(it.centres as f64);
        let needs = |it: &Standing, tail: f64| !it.is_done && expected(it) > (1.0 + tail) * it.centres as f64;
        let awaited = Vec::from_iter((0..all.len()).filter(|&rank| needs(&all[rank], LEAST_TAIL)));
        if awaited.is_empty() || centres == 0 {
            return Self::Wait;
        }
        let speed = |it: &Standing| (it.centres + 1) as f64 / it.seconds.max(1e-6) / it.threads as f64;
        let mut speeds = Vec::from_iter(done.iter().filter(|it| it.centres > 0).map(|it| speed(it)));
        speeds.sort_by(f64::total_cmp);
        let pace =
            |it: &Standing| Some(speed(it) / speeds[speeds.len() / 2]).filter(|&pace| !it.is_done && pace < SLOW);
        let is_to_relieve = |it: &Standing| needs(it, LEAST_TAIL_TO_RELIEVE) && pace(it).is_some();
        if all.iter().any(is_to_relieve) && awaited.iter().all(|&rank| all[rank].is_replaceable) {
            return Self::Relieve(awaited);
        }
        let scale = 1.0 + late.iter().map(|it| expected(it)).sum::<f64>() / centres as f64;
        if scale * LEAST_READ_SHARE > 1.0 || !all.iter().all(|it| it.may_start_early) {
            return Self::Wait;
        }
        let most_threads = all.iter().map(|it| it.threads).max().unwrap_or(1) as f64;
        // A slow reader has its share to receive while it reads, so its speed counts twice.
        let share = |it: &Standing| FULL_SHARE * it.threads as f64 / most_threads * pace(it).unwrap_or(1.0).powi(2);
        let so_far = ReadSoFar { batches: done.iter().map(|it| it.batches).sum(), centres, scale };
        Self::StartEarly { so_far, shares: all.iter().map(|it| share(it).max(1.0) as u64).collect(), late: late.len() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight members have read their files in a second, and two have read so many hundredths as much.
    fn outlook(hundredths: [u64; 2], text_bytes: u64, is_replaceable: bool) -> Outlook {
        let done = Standing {
            text_bytes: 2000,
            batches: 1,
            centres: 999,
            seconds: 1.0,
            is_done: true,
            threads: 4,
            is_replaceable,
            may_start_early: true,
        };
        let late = hundredths.map(|it| Standing { text_bytes, centres: 10 * it - 1, is_done: false, ..done });
        Outlook::of(&[&[done; 8][..], &late].concat())
    }

    #[test]
    fn the_team_begins_early_only_if_a_reader_is_far_behind_and_most_reads_are_there() {
        let (so_far, shares) =
            (ReadSoFar { batches: 8, centres: 7992, scale: 1.25 }, [&[1000; 9][..], &[250]].concat());
        assert_eq!(outlook([90, 50], 2000, false), Outlook::StartEarly { so_far, shares, late: 2 });
        assert_eq!(outlook([90, 85], 2000, false), Outlook::Wait);
        assert!(matches!(outlook([100, 100], 3000, false), Outlook::StartEarly { shares, .. } if shares == [1000; 10]));
        assert_eq!(outlook([100, 100], 4000, false), Outlook::Wait);
    }

    #[test]
    fn others_take_over_only_from_a_reader_that_is_very_slow() {
        assert_eq!(outlook([90, 40], 2000, true), Outlook::Relieve(vec![9]));
        assert_eq!(outlook([70, 40], 2000, true), Outlook::Relieve(vec![8, 9]));
        assert!(matches!(outlook([90, 60], 2000, true), Outlook::StartEarly { .. }));
        assert_eq!(outlook([100, 100], 5000, true), Outlook::Wait);
    }
}
