//! Says how much of the whole job is done, and how long the rest will take.
//!
//! Each phase has its usual share of a job's time. The phases that are over give the job's *pace*, which is the time that
//! the whole would take at their speed. The rest is forecast from that, and never from the rate within one phase: many
//! phases begin with work that counts no units, and some count none at all.
//!
//! Reading does not count towards the pace, since a file server or a client may have set its speed.

use std::time::Duration;

use thresh_cluster::{Course, Phase};

/// Each phase's usual percentage of the time, as measured with pairs on 1 to 240 hosts. A phase that is not listed
/// counts as a part of the one before it.
const PREPARING: [(&str, f64); 5] = [("start", 0.0), ("ingest", 17.0), ("trim", 1.0), ("sample", 1.0), ("pile", 3.0)];
const COUNTING: [(&str, f64); 4] = [("scatter", 20.0), ("count", 12.0), ("link", 2.0), ("join", 3.0)];
const CLEANING: [(&str, f64); 1] = [("clean", 9.0)];
const PAIRING: [(&str, f64); 4] = [("anchor", 9.0), ("recruit", 5.0), ("extend", 13.0), ("spell", 5.0)];
/// The long reads take so much for each thousandth of the other bases that they have, which makes 25 for 5x beside 40x.
const SPANNING: (&str, f64) = ("span", 0.2);
const COMPARING: [(&str, f64); 1] = [("compare", 15.0)];
/// With 10x of Hi-C.
const ORDERING: [(&str, f64); 3] = [("load", 2.0), ("place", 8.0), ("order", 10.0)];
const PUBLISHING: [(&str, f64); 1] = [("publish", 3.0)];
/// The phases of long reads that are assembled alone, after the reading.
const WITH_TOKENS: [(&str, f64); 6] =
    [("cut", 8.0), ("correct", 22.0), ("recorrect", 15.0), ("overlap", 15.0), ("layout", 4.0), ("consensus", 16.0)];
/// A matrix has only one phase before it is published.
const MERGING: Span = Span { before: 0.01, length: 0.9 };

/// No time is forecast until the pace rests on this much of the job. The scatter alone is a poor guide to the rest.
const LEAST_TIMED: f64 = 0.3;
/// By elapsed time alone, a phase is never taken to be more complete than this, so the figure stands still if the phase
/// takes too long.
const MOST_BY_CLOCK: f64 = 0.9;

/// Where a job stands.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub course: &'a Course,
    pub k: usize,
    pub phase: Phase,
    /// The part of the phase's units that are done, if it counts any.
    pub counted: Option<f64>,
}

/// The part of the job that lies before a phase, and the part that the phase is.
#[derive(Clone, Copy, Default, PartialEq)]
struct Span {
    before: f64,
    length: f64,
}

impl Place<'_> {
    fn span(&self) -> Option<Span> {
        let phase = match self.phase.name() {
            "merge" => return Some(MERGING),
            // A count sorts where an evaluation compares, and for about as long.
            "sort" => COMPARING[0].0,
            name => name,
        };
        let ordering = ORDERING.iter().filter(|_| self.course.orders);
        if self.course.has_tokens || self.course.orders && self.course.ks.is_empty() {
            let rest = WITH_TOKENS.iter().filter(|_| self.course.has_tokens).chain(ordering).chain(&PUBLISHING);
            let scale = (100.0 - PREPARING[1].1) / rest.clone().map(|it| it.1).sum::<f64>();
            let all = PREPARING[..2].iter().copied().chain(rest.map(|&(name, share)| (name, share * scale)));
            let mut all = all.map(|(name, share)| (name, share / 100.0));
            let before = all.clone().take_while(|it| it.0 != phase).map(|it| it.1).sum();
            return all.find(|it| it.0 == phase).map(|(_, length)| Span { before, length });
        }
        // The course is not known at first, so what comes before the rounds has the same share in every job.
        let usual = Course { ks: vec![self.k], cleans: true, uses_pairs: true, ..Course::default() };
        let course = if self.course.ks.is_empty() { &usual } else { self.course };
        let round = COUNTING.iter().chain(CLEANING.iter().filter(|_| course.cleans));
        let rounds = course.ks.iter().flat_map(|&k| round.clone().map(move |&(name, share)| (Some(k), name, share)));
        let spanning = (course.long_per_mille > 0).then_some((SPANNING.0, SPANNING.1 * course.long_per_mille as f64));
        let ending = PAIRING.iter().filter(|_| course.uses_pairs).chain(&spanning);
        let ending = ending.chain(COMPARING.iter().filter(|_| course.compares)).chain(ordering).chain(&PUBLISHING);
        let rest: Vec<_> = rounds.chain(ending.map(|&(name, share)| (None, name, share))).collect();
        let preparing = PREPARING.map(|(name, share)| (None, name, share / 100.0));
        let scale = (1.0 - preparing.iter().map(|it| it.2).sum::<f64>()) / rest.iter().map(|it| it.2).sum::<f64>();

        let mut before = 0.0;
        for (k, name, length) in preparing.into_iter().chain(rest.into_iter().map(|it| (it.0, it.1, it.2 * scale))) {
            if name == phase && k.is_none_or(|k| k == self.k) {
                return Some(Span { before, length });
            }
            before += length;
        }
        None
    }
}

/// Follows one job.
#[derive(Default)]
pub struct Forecast {
    course: Course,
    /// The furthest phase that has been seen, and the seconds that have been spent in it.
    span: Span,
    seconds_in_span: f64,
    /// The seconds and the part of the job from which the pace is taken.
    timed: (f64, f64),
    done: f64,
    /// Whether a new team is going through earlier phases again. Mostly it has little to do in them.
    is_catching_up: bool,
    /// Whether a part of the furthest phase has been done twice, so that its time says nothing of the pace.
    was_interrupted: bool,
}

impl Forecast {
    /// Takes in where the job stands, after it has worked for `worked` since the last call.
    pub fn observe(&mut self, place: Place, worked: Duration) {
        if *place.course != Course::default() && *place.course != self.course {
            // The pairs have turned out to be unusable, so the rounds begin again.
            if !self.course.ks.is_empty() {
                *self = Self::default();
            }
            self.course = place.course.clone();
        }
        let known = Place { course: &self.course, ..place }.span();
        let span = known.unwrap_or(self.span);
        if !self.is_catching_up {
            self.seconds_in_span += worked.as_secs_f64();
        }
        if span.before > self.span.before {
            // Only the phase that was seen is timed, since those in between may have been skipped.
            if self.is_timed() {
                self.timed = (self.timed.0 + self.seconds_in_span, self.timed.1 + self.span.length);
            }
            (self.span, self.seconds_in_span, self.was_interrupted) = (span, 0.0, false);
        } else if span.before == self.span.before && span.length > 0.0 {
            self.span = span;
        }
        self.is_catching_up = span != self.span;
        if self.is_catching_up {
            return;
        }
        let by_clock = self.pace().map(|pace| (self.seconds_in_span / (pace * span.length)).min(MOST_BY_CLOCK));
        // The long reads count only their batches, which are read at the very start of their phase.
        // The ordering only shows that it is alive.
        let has_units = place.phase.name() != SPANNING.0 && ORDERING.iter().all(|it| it.0 != place.phase.name());
        let counted = place.counted.filter(|_| known.is_some() && has_units);
        let within = match (counted, by_clock) {
            (Some(counted), Some(by_clock)) => counted.midpoint(by_clock),
            (counted, by_clock) => counted.or(by_clock).unwrap_or(0.0),
        };
        self.done = self.done.max(span.before + within * span.length);
    }

    /// Takes in that the team has changed.
    pub fn interrupt(&mut self) {
        self.was_interrupted = true;
    }

    /// It does not fall when a fault has work done again, and stays below 100 for as long as the job works.
    pub fn percent_done(&self) -> u64 {
        ((100.0 * self.done) as u64).min(99)
    }

    /// Gives `None` while there is too little to go by.
    pub fn time_left(&self) -> Option<Duration> {
        let (seconds, part) = self.timed_so_far();
        (part >= LEAST_TIMED && !self.is_catching_up)
            .then(|| Duration::from_secs_f64(seconds / part * (1.0 - self.done).max(0.0)))
    }

    fn is_timed(&self) -> bool {
        self.span.before > 0.0 && !self.was_interrupted
    }

    /// By the phases that are over.
    fn pace(&self) -> Option<f64> {
        (self.timed.1 >= LEAST_TIMED && self.timed.0 > 0.0).then(|| self.timed.0 / self.timed.1)
    }

    /// With the present phase too, so that one that takes too long raises the forecast.
    fn timed_so_far(&self) -> (f64, f64) {
        if !self.is_timed() {
            return self.timed;
        }
        (self.timed.0 + self.seconds_in_span, self.timed.1 + self.done - self.span.before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(250);
    /// Each phase of `bench/results/plant-240-traced.json`, a run of 16 Gb on 240 hosts, with its seconds and the part of
    /// those before it counts any units. Those parts are guesses.
    const LARGE_RUN: [(&str, f64, Option<f64>); 13] = [
        ("ingest", 10.8, Some(0.0)),
        ("trim", 0.2, Some(0.0)),
        ("sample", 0.7, Some(0.0)),
        ("scatter", 18.2, Some(0.1)),
        ("count", 7.2, Some(0.0)),
        ("link", 0.9, None),
        ("join", 1.7, None),
        ("clean", 10.6, None),
        ("anchor", 8.6, Some(0.5)),
        ("recruit", 3.9, Some(0.0)),
        ("extend", 9.4, None),
        ("spell", 5.1, None),
        ("publish", 2.1, Some(0.0)),
    ];

    #[test]
    fn ordering_has_its_share_after_any_assembly_and_most_of_a_job_of_its_own() {
        let (alone, tokens) = (Course::default(), Course { has_tokens: true, ..Course::default() });
        for (course, least) in [(with_pairs(), 0.1), (tokens, 0.1), (alone, 0.6)] {
            let course = Course { orders: true, ..course };
            let [load, order, publish] = ["load", "order", "publish"].map(|name| at(&course, 0, name).span().unwrap());
            assert!(
                publish.before - load.before > least && (order.before + order.length - publish.before).abs() < 1e-9
            );
            assert!((publish.before + publish.length - 1.0).abs() < 1e-9);
        }
    }

    fn with_pairs() -> Course {
        Course { ks: vec![83], cleans: true, uses_pairs: true, ..Course::default() }
    }

    fn at<'a>(course: &'a Course, k: usize, name: &str) -> Place<'a> {
        Place { course, k, phase: Phase::named(name), counted: None }
    }

    #[test]
    fn the_figures_of_a_large_run_keep_moving_and_are_near_the_truth() {
        let (course, mut forecast) = (with_pairs(), Forecast::default());
        let (whole, mut began) = (LARGE_RUN.iter().map(|it| it.1).sum::<f64>(), 0.0);
        let (mut percent, mut moved) = (0, 0.0);
        for (name, seconds, prelude) in LARGE_RUN {
            for spent in (0..).map(|tick| (TICK * tick).as_secs_f64()).take_while(|&spent| spent < seconds) {
                let counted = prelude.map(|prelude| ((spent / seconds - prelude) / (1.0 - prelude)).max(0.0));
                forecast.observe(Place { counted, ..at(&course, 83, name) }, TICK);
                let now = began + spent;
                if std::mem::replace(&mut percent, forecast.percent_done()) != percent {
                    moved = now;
                }
                assert!(now - moved < 8.0 && (percent as f64 - 100.0 * now / whole).abs() < 8.0, "{percent}% at {now}");
                match forecast.time_left().map(|left| left.as_secs_f64()) {
                    Some(left) => assert!((left - (whole - now)).abs() < 0.1 * whole, "{left} s at {now}"),
                    None => assert!(now < 37.0, "no forecast at {now}"),
                }
            }
            began += seconds;
        }
    }

    #[test]
    fn work_that_is_done_again_holds_the_figure_and_has_no_forecast() {
        let (course, unknown, mut forecast) = (with_pairs(), Course::default(), Forecast::default());
        for name in ["scatter", "count", "clean", "anchor"] {
            forecast.observe(at(&course, 83, name), Duration::from_secs(10));
        }
        let before = (forecast.percent_done(), forecast.time_left());
        forecast.interrupt();
        for place in [at(&unknown, 0, "start"), at(&unknown, 0, "ingest"), at(&course, 83, "count")] {
            forecast.observe(place, Duration::ZERO);
            assert_eq!((forecast.percent_done(), forecast.time_left()), (before.0, None));
        }
        forecast.observe(at(&course, 83, "anchor"), Duration::from_secs(60));
        assert!(before.1.is_some() && (forecast.percent_done(), forecast.time_left()) == before);
        forecast.observe(at(&course, 83, "recruit"), Duration::from_secs(600));
        assert!(forecast.time_left() < before.1, "the time that the fault has cost is expected again");
    }

    #[test]
    fn long_reads_have_a_share_that_grows_with_their_bases() {
        let span = |long_per_mille, name| at(&Course { long_per_mille, ..with_pairs() }, 83, name).span();
        let [few, many, last] = [span(125, "span"), span(500, "span"), span(125, "publish")].map(Option::unwrap);
        assert!(span(0, "span").is_none() && (0.15..0.25).contains(&few.length) && many.length > 2.0 * few.length);
        assert!((few.before + few.length - last.before).abs() < 1e-9);
    }

    #[test]
    fn each_round_has_its_own_share_and_the_last_phase_ends_the_job() {
        let course = Course { ks: vec![31, 63], ..Course::default() };
        let span = |k, name| at(&course, k, name).span().unwrap();
        for (first, next) in [(span(31, "join"), span(63, "scatter").before), (span(63, "publish"), 1.0)] {
            assert!((first.before + first.length - next).abs() < 1e-9);
        }
    }
}
