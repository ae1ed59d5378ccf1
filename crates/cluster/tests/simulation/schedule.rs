//! The faults that a seed has in store: what, to whom, when, and for how long.

use std::time::Duration;

use thresh_cluster::Phase;

use crate::entropy::{millis, one_in, pick};

pub const PHASES: [Phase; 8] =
    [Phase::START, Phase::INGEST, Phase::SCATTER, Phase::COUNT, Phase::LINK, Phase::JOIN, Phase::CLEAN, Phase::PUBLISH];

/// The phases in which pairs join the unitigs.
pub const PHASES_OF_PAIRS: [Phase; 4] =
    [Phase::named("anchor"), Phase::named("recruit"), Phase::named("extend"), Phase::named("spell")];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Kill,
    PowerLoss,
    /// Killed, and back with an empty disk.
    WipedDisk,
    /// Killed, and back with its disk as it was some time before.
    OldDisk,
    /// Gone, with its disk, and never back.
    LostForGood,
    FlippedBits,
    FullDisk,
    /// Mending it takes a restart.
    FailingDisk,
    SlowDisk,
    Pause,
    Partition,
    /// The victims hear nobody.
    Deafness,
    /// Nobody hears the victims.
    Muteness,
    /// The victims are cut off from one other node only.
    BrokenLink,
    Resets,
    SlowNetwork,
    JumbledFrames,
    /// They start again from the beginning.
    ClientsDie,
    ClientsDieForGood,
    /// Each victim is cut off from two other nodes, and reaches the rest.
    PartialPartition,
    /// A third of all links are broken, some of them in one direction only.
    ScatteredCuts,
    /// The victims lose a fifth of their packets.
    LossyLink,
    ThinLink,
    /// The victims' disks do about 20 operations a second.
    SickDisk,
    /// Killed, and replaced for a while by a node of another job.
    Stranger,
    /// Sent SIGTERM, and killed if it has not left when the fault is over.
    Departure,
    /// Without power, and back at another address with an empty disk.
    Replacement,
    /// Killed, and back at another address with its own disk.
    Relocation,
    /// The files of batches are deleted under the running process.
    Cleaner,
}

impl Kind {
    /// Faults under which nodes stay up and partly work.
    pub const PARTIAL: [Kind; 5] =
        [Kind::PartialPartition, Kind::ScatteredCuts, Kind::LossyLink, Kind::ThinLink, Kind::SickDisk];

    /// Faults that change the hosts of a job.
    pub const ELASTIC: [Kind; 3] = [Kind::Departure, Kind::Replacement, Kind::Relocation];

    pub const BASIC: [Kind; 19] = {
        use Kind::*;
        [
            Kill,
            PowerLoss,
            WipedDisk,
            OldDisk,
            LostForGood,
            FlippedBits,
            FullDisk,
            FailingDisk,
            SlowDisk,
            Pause,
            Partition,
            Deafness,
            Muteness,
            BrokenLink,
            Resets,
            SlowNetwork,
            JumbledFrames,
            ClientsDie,
            ClientsDieForGood,
        ]
    };

    /// Whether a leader still hears the victims, in a job of so many nodes.
    pub fn leaves_heard(self, nodes: usize) -> bool {
        match self {
            Kind::PartialPartition => nodes > 3,
            _ => matches!(self, Kind::FullDisk | Kind::BrokenLink) || Self::PARTIAL.contains(&self),
        }
    }

    pub fn destroys_data(self) -> bool {
        use Kind::*;
        matches!(self, WipedDisk | OldDisk | LostForGood | FlippedBits | Replacement | Cleaner)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Victims {
    AnyNode,
    Leader,
    AnyHost,
    AnyRack,
    AnyHalf,
    All,
}

#[derive(Clone, Copy, Debug)]
pub enum Trigger {
    /// With a chance of one in `odds` at each turn in which a node is in this phase.
    During { phase: Phase, odds: u32 },
    /// This long after the fault before it has struck, which is often during the recovery.
    After(Duration),
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub kind: Kind,
    pub victims: Victims,
    pub trigger: Trigger,
    /// A fault that is never mended strikes only if the job can do without its victims.
    pub lasts: Option<Duration>,
}

pub fn draw() -> Vec<Fault> {
    let mut faults: Vec<_> =
        (0..pick(&[1, 2, 2, 3, 3, 4, 5, 6])).map(|number| draw_fault(number > 0 && one_in(2))).collect();
    if one_in(4) {
        let trigger = Trigger::During { phase: Phase::INGEST, odds: 30 };
        faults.push(Fault { kind: Kind::ClientsDie, trigger, ..draw_fault(false) });
    }
    if one_in(2) && !faults.iter().any(|fault| fault.kind.destroys_data()) {
        use Kind::*;
        let kind = pick(&[Pause, Partition, Deafness, Muteness, BrokenLink, FullDisk, FailingDisk]);
        faults.push(Fault {
            kind,
            victims: pick(&[Victims::AnyNode, Victims::Leader]),
            lasts: None,
            ..draw_fault(false)
        });
    }
    faults
}

/// Adds partial faults to half of all schedules. The last may stay for good, if no other fault does or destroys data.
pub fn add_partial_faults(faults: &mut Vec<Fault>) {
    for _ in 0..pick(&[0, 0, 0, 1, 1, 2]) {
        let kind = pick(&Kind::PARTIAL);
        let may_stay =
            kind != Kind::ScatteredCuts && faults.iter().all(|it| it.lasts.is_some() && !it.kind.destroys_data());
        let lasts = if may_stay && one_in(2) { None } else { Some(millis(3000..=30_000)) };
        faults.push(Fault {
            kind,
            victims: pick(&[Victims::AnyNode, Victims::Leader]),
            lasts,
            ..draw_fault(one_in(2))
        });
    }
}

/// Adds strangers to half of all schedules. To as many it adds a fault near the end, which may leave nodes behind.
pub fn add_other_jobs(faults: &mut Vec<Fault>) {
    if one_in(2) {
        faults.push(Fault { kind: Kind::Stranger, ..draw_fault(!faults.is_empty() && one_in(2)) });
    }
    if one_in(2) {
        faults.push(Fault {
            kind: pick(&[Kind::Kill, Kind::PowerLoss, Kind::Pause, Kind::Partition, Kind::Deafness]),
            victims: pick(&[Victims::AnyNode, Victims::Leader, Victims::AnyHost]),
            trigger: Trigger::During { phase: pick(&[Phase::COUNT, Phase::PUBLISH]), odds: pick(&[1, 10, 30]) },
            lasts: Some(millis(10_000..=30_000)),
        });
    }
}

/// Gives half of the faults a whole rack, and makes half of them departures and moves. Only `--peers` lets nodes move.
pub fn make_elastic(faults: &mut Vec<Fault>, may_move: bool) {
    for fault in faults.iter_mut() {
        if one_in(2) && fault.lasts.is_some() {
            fault.kind = if may_move { pick(&Kind::ELASTIC) } else { pick(&[Kind::Departure, Kind::LostForGood]) };
        }
        if one_in(2) && fault.lasts.is_some() {
            fault.victims = Victims::AnyRack;
        }
    }
    if faults.iter().any(|fault| fault.kind.destroys_data()) {
        faults.retain(|fault| fault.lasts.is_some());
    }
}

/// Draws faults that cost copies. A host may first be made to stand by.
pub fn draw_losses_of_copies() -> Vec<Fault> {
    let fault = |kind, victims, delay| Fault {
        kind,
        victims,
        trigger: Trigger::After(delay),
        lasts: Some(millis(1000..=20_000)),
    };
    let first = Fault {
        trigger: Trigger::During { phase: Phase::INGEST, odds: pick(&[10, 30, 100]) },
        lasts: Some(millis(500..=3000)),
        ..fault(pick(&[Kind::FullDisk, Kind::FullDisk, Kind::Cleaner]), Victims::AnyNode, Duration::ZERO)
    };
    let losses = (0..pick(&[1, 2, 3])).map(|_| {
        let kind = pick(&[Kind::Departure, Kind::Departure, Kind::LostForGood, Kind::Cleaner]);
        fault(
            kind,
            pick(&[Victims::AnyHost, Victims::AnyRack, Victims::AnyHalf]),
            pick(&[millis(0..=3000), millis(0..=25_000)]),
        )
    });
    [first].into_iter().chain(losses).collect()
}

/// Makes the first of those a full disk, which lasts until about the time of the first loss.
pub fn prolong_standby(faults: &mut [Fault]) {
    let delay = millis(2000..=8000);
    (faults[0].kind, faults[0].lasts) = (Kind::FullDisk, Some(delay - millis(0..=1500) + millis(0..=1500)));
    (faults[0].trigger, faults[1].trigger) = (Trigger::During { phase: Phase::INGEST, odds: 3 }, Trigger::After(delay));
}

/// The phases in which a crew may finish a remainder of work.
pub const PHASES_WITH_CREWS: [Phase; 3] = [Phase::JOIN, Phase::CLEAN, Phase::SPELL];
pub const PHASES_WITH_REGROUPED_READS: [Phase; 3] = [Phase::named("pile"), Phase::SCATTER, Phase::COUNT];

/// Moves half of the faults that wait for a phase after ingest to one of these.
pub fn aim_at(phases: &[Phase], faults: &mut [Fault]) {
    for fault in faults {
        if let Trigger::During { phase, .. } = &mut fault.trigger
            && *phase != Phase::INGEST
            && one_in(2)
        {
            *phase = pick(phases);
        }
    }
}

/// Lets the faults that wait for the start or for ingest come later in that, so that the first team mostly gets to its last readers.
pub fn delay_in_ingest(faults: &mut [Fault]) {
    for fault in faults {
        if let Trigger::During { phase: Phase::START | Phase::INGEST, .. } = fault.trigger {
            fault.trigger = Trigger::During { phase: Phase::INGEST, odds: pick(&[100, 300]) };
        }
    }
}

fn draw_fault(follows: bool) -> Fault {
    let kind = if one_in(4) { pick(&[Kind::Kill, Kind::PowerLoss, Kind::Pause]) } else { pick(&Kind::BASIC) };
    let is_wide = one_in(if kind.destroys_data() { 6 } else { 2 });
    let victims: &[_] = if is_wide {
        &[Victims::AnyHost, Victims::AnyHalf, Victims::All]
    } else {
        &[Victims::AnyNode, Victims::Leader]
    };
    let (phase, odds) = (if one_in(4) { Phase::INGEST } else { pick(&PHASES) }, pick(&[1, 3, 10, 30]));
    Fault {
        kind,
        victims: pick(victims),
        trigger: if follows { Trigger::After(millis(5..=8000)) } else { Trigger::During { phase, odds } },
        lasts: Some(if one_in(2) { millis(1..=3000) } else { millis(2000..=15_000) }),
    }
}
