//! Says what a job lacks, by the guide's rules and without asking its nodes. Only for want of these may it wait or fail.

use std::collections::{BTreeMap, BTreeSet};

use thresh_cluster::{Phase, SourceKind};

use crate::cluster::Cluster;
use crate::network::Port;

/// What a node says that gives up for want of a leader.
pub const NO_LEADER: &str = "has found no leader";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// A client is gone for good.
    Client,
    /// Both copies of an acknowledged batch are lost.
    Batch,
    /// Every disk has been harmed, and the job has a stream.
    Manifest,
    /// Every disk has been harmed after publishing, so a new job finds the contigs of the old in OUT.
    FreeOut,
    /// Fewer than two nodes are left.
    SecondNode,
    /// One host is left, and a stream has yet to be saved.
    SecondHost,
    /// One rack is left of several, and a stream has yet to be saved.
    SecondRack,
    /// The only node that names a file is gone, and the file may not be saved.
    File,
    /// A node is gone before the first team has met, and may not have named its inputs.
    Command,
    /// A node is gone, and it and the processes that have yet to work on the job may be half of the last team.
    Witnesses,
    /// The nodes that are gone may be half of the last team, or most of the voters and silent.
    Leader,
}

impl Need {
    /// Whether it ends once the nodes that are gone have been replaced.
    pub fn is_for_nodes(self) -> bool {
        self >= Self::SecondNode
    }

    /// Whether a node that has failed for this reason has named what is missing, and the way out.
    pub fn is_named_in(self, reason: &str) -> bool {
        let words: &[&str] = match self {
            Self::Client => &["no client for"],
            Self::Batch => &["submit the stream again"],
            Self::Manifest => &["no client for", "submit the stream again"],
            Self::FreeOut => {
                return ["assembly", "evaluation", "scaffolding"]
                    .iter()
                    .any(|it| reason.contains(&format!("holds a finished {it}")));
            }
            Self::SecondNode => &["too few nodes are left"],
            Self::SecondHost => &["no second host is left"],
            Self::SecondRack => &["no second rack is left"],
            Self::File => &["are on no live node"],
            Self::Command => &["have not joined"],
            Self::Witnesses => &["--gone"],
            Self::Leader => &[NO_LEADER],
        };
        let is_for_want_of_leader = reason.contains(NO_LEADER);
        reason.starts_with("Failed")
            && is_for_want_of_leader == (self == Self::Leader)
            && words.iter().any(|words| reason.contains(words))
    }
}

/// What leaders and members have shown of the job so far.
#[derive(Default)]
pub struct History {
    /// Each set of voters that a leader has had, and that some node may therefore take for the latest.
    pub voters: BTreeSet<Vec<Port>>,
    /// The members of each team, by epoch, whether or not it has met.
    teams: BTreeMap<u64, BTreeSet<Port>>,
    has_saved_all: bool,
}

/// The nodes that will not take part again, unless the user steps in.
pub struct Absence {
    pub all: BTreeSet<Port>,
    /// Those of them that no leader hears.
    pub unheard: BTreeSet<Port>,
    /// Whether the others may take those for alive, or for having finished the job.
    pub is_in_doubt: bool,
}

impl History {
    pub fn observe(&mut self, cluster: &Cluster) {
        for status in cluster.statuses() {
            let members = status.nodes.iter().filter(|it| it.role == thresh_cluster::Role::Member).map(|it| it.node);
            if status.epoch > 0 {
                self.teams.entry(status.epoch).or_default().extend(members);
            }
            self.has_saved_all |= status.saved && status.phase != Phase::INGEST;
            self.voters.insert(status.voters);
        }
    }

    /// What the job lacks for want of these nodes.
    pub fn needs(&self, cluster: &Cluster, absence: &Absence) -> BTreeSet<Need> {
        let (judge, Absence { all: absent, unheard, is_in_doubt }) = (&cluster.judge, absence);
        let (workload, hosts) = (&judge.workload, &judge.workload.hosts);
        let left = Vec::from_iter((0..hosts.len()).filter(|node| !absent.contains(node)));
        // To a process that has had all reads, a stream is no more than a file that is saved.
        let has_open_stream = workload.streams().count() > 0 && !left.iter().any(|&it| cluster.has_had_all_reads(it));
        let is_saved = self.has_saved_all && judge.harmed_nodes() < 2 && absent.len() < 2;
        let is_named_by_absent = |input: &crate::workload::Input| {
            input.declared.kind != SourceKind::Stream && input.named_by.is_some_and(|node| absent.contains(&node))
        };
        let is_one_host =
            |nodes: &mut dyn Iterator<Item = &Port>| BTreeSet::from_iter(nodes.map(|&it| hosts[it])).len() < 2;
        let racks_of = |nodes: &[Port]| BTreeSet::from_iter(nodes.iter().map(|&it| workload.rack_of(it))).len();
        let are_most = |voters: &Vec<Port>| 2 * voters.iter().filter(|it| unheard.contains(it)).count() > voters.len();

        let is_awaited = !unheard.is_subset(&cluster.said_to_be_gone);
        let is_new = |node: &Port| !cluster.is_witness(*node);
        let is_resumed = left.iter().any(is_new);
        let lacks_witnesses = self.may_be_half(cluster, |node| absent.contains(&node) || is_new(&node));
        let has_lost_one_host = !is_one_host(&mut left.iter().chain(absent)) && is_one_host(&mut unheard.iter());
        let could_split = has_open_stream || workload.spec.serve;
        let can_read_all = !could_split
            && !left.is_empty()
            && workload.streams().count() == 0
            && !workload.inputs.iter().any(is_named_by_absent);
        let may_go_on_alone = !has_open_stream
            && (has_lost_one_host || can_read_all)
            && absent == unheard
            && !left.iter().any(|it| !cluster.has_worked(*it) || judge.is_struck(*it));
        let lacks_leader = self.may_be_half(cluster, |node| unheard.contains(&node))
            || *is_in_doubt && (self.voters.is_empty() || self.voters.iter().any(are_most));
        let needs = [
            (Need::SecondNode, left.len() < 2 && !may_go_on_alone),
            (Need::SecondHost, has_open_stream && is_one_host(&mut left.iter()) && hosts.iter().any(|&it| it > 0)),
            (Need::SecondRack, has_open_stream && racks_of(&left) < racks_of(&Vec::from_iter(0..hosts.len())).min(2)),
            (Need::File, !is_saved && workload.inputs.iter().any(is_named_by_absent)),
            (
                Need::Command,
                workload.spec.own_inputs && (judge.teams().is_empty() || judge.harmed_nodes() > left.len()),
            ),
            (Need::Witnesses, is_awaited && lacks_witnesses && (could_split || workload.spec.own_inputs && is_resumed)),
            (Need::Leader, is_awaited && lacks_leader && !may_go_on_alone),
        ];
        needs.into_iter().filter(|&(_, holds)| holds && !absent.is_empty()).map(|(need, _)| need).collect()
    }

    /// Whether these nodes are half of a team that the job may take for the last. Every host weighs the same.
    /// In a job that serves lookups, exactly half is too little without the first member.
    ///
    /// A leader may not have heard that the latest team has met, so the one before counts too. A process that has been
    /// restarted may have any team on its disk, or none.
    fn may_be_half(&self, cluster: &Cluster, counts: impl Fn(Port) -> bool) -> bool {
        let (hosts, met) = (&cluster.judge.workload.hosts, cluster.judge.teams());
        let has_met = |(epoch, team): &(&u64, &BTreeSet<Port>)| met.get(epoch).is_some_and(|it| it.is_superset(team));
        let has_witness = (0..hosts.len()).any(|node| cluster.has_worked(node));
        let first = self.teams.iter().rev().filter(has_met).nth(1).filter(|_| has_witness).map_or(0, |it| *it.0);
        let all = BTreeSet::from_iter(0..hosts.len());
        let mut teams = self.teams.range(first..).chain(met.range(first..)).chain((first == 0).then_some((&0, &all)));
        teams.any(|(&epoch, team)| {
            let first = team.iter().min_by_key(|&&node| (hosts[node] != hosts[0], node));
            let loses_a_tie = cluster.judge.workload.spec.serve && epoch > 0 && first.is_some_and(|&it| !counts(it));
            let weight = |&node: &Port| 1.0 / team.iter().filter(|&&other| hosts[other] == hosts[node]).count() as f64;
            let part: f64 = team.iter().filter(|&&node| counts(node)).map(weight).sum();
            !team.is_empty() && 2.0 * part + if loses_a_tie { -1e-9 } else { 1e-9 } >= team.iter().map(weight).sum()
        })
    }
}
