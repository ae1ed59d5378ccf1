//! Decides which members hold the further copies of what one member saves, and whether some holders are enough.
//!
//! Two hosts that are lost together cost something only if they share a batch. So a host sends its copies to few others,
//! its *partners*, which send theirs to it. They are its neighbours on a ring of all hosts. Since the ring is connected, the
//! work of a lost host can still be passed on along it until all have an equal share.
//!
//! A host's place on the ring follows from the number of its first node alone. So a host that comes or goes changes only its
//! neighbours' partners. Hosts with near numbers, which often share a chassis or a switch, lie far apart.
//!
//! See `journal/any-two-hosts.md`.

use std::collections::BTreeMap;

use crate::protocol::copies::Redundancy;
use crate::spec::Location;

/// No member sends its copies to more nodes than this.
const MOST_PARTNERS: usize = 16;
/// Among fewer hosts, half of all pairs would be neighbours on a ring, so each shares with all others.
const LEAST_HOSTS_ON_A_RING: usize = 6;
/// From so many hosts on, each has four partners instead of two. They restore its copies twice as fast.
const LEAST_HOSTS_FOR_FOUR_PARTNERS: usize = 48;
/// With so many partners, the others get at most a third more copies for one that gets none.
const LEAST_PARTNERS_TO_PASS_OVER: usize = 4;
/// 2^64 over the golden ratio. Any run of its multiples is spread evenly over the ring.
const GOLDEN_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// Where the things come from that are placed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// Their copies need not leave a rack with over three quarters of a ring's hosts, since they would swamp the rest.
    Files,
    /// Or files that only one rack can read.
    Streams,
}

/// Where the copies of one member go. Members are given by their ranks.
#[derive(Clone)]
pub(crate) struct Placement {
    rank: usize,
    places: Vec<Place>,
    /// The most nodes, hosts and racks over which copies can be spread.
    room: [usize; 3],
    has_fit_member: bool,
    /// The ranks that may be partners, and the hosts that are.
    candidates: Vec<usize>,
    partner_hosts: Vec<usize>,
    partners: Vec<usize>,
    /// The place among those of the one that has each turn, over and over. It is empty if all partners have as many.
    turns: Vec<usize>,
}

#[derive(Clone, Copy)]
struct Place {
    /// Hosts are numbered along the ring.
    host: usize,
    rack: usize,
    /// Unfit members get only those copies that no others can take.
    is_fit: bool,
}

impl Placement {
    /// `nodes` and `locations` have the node number and the location of each rank.
    pub fn new(rank: usize, nodes: &[usize], locations: &[Location], unfit: &[usize], origin: Origin) -> Self {
        let places = places(nodes, locations, unfit, origin);
        let count = |only_fit: bool, number: &dyn Fn(usize, &Place) -> usize| {
            let counted = places.iter().enumerate().filter(|(_, it)| it.is_fit || !only_fit);
            distinct(counted.map(|(rank, it)| number(rank, it))).len()
        };
        let [nodes, hosts] = [&(|rank, _: &Place| rank) as &dyn Fn(usize, &Place) -> usize, &|_, it| it.host]
            .map(|number| count(true, number).max(count(false, number).min(2)));
        let room = [nodes, hosts, count(true, &|_, it| it.rack).min(2)];

        let own = places[rank];
        let merit = |other: usize| {
            let Place { host, rack, is_fit } = places[other];
            (host != own.host, is_fit, rack != own.rack)
        };
        let others = || (rank + 1..places.len()).chain(0..rank);
        let best = others().map(merit).max();
        let candidates = Vec::from_iter(others().filter(|&other| Some(merit(other)) == best));

        let on_ring = places.iter().filter(|it| it.is_fit || it.host == own.host);
        let ring = Vec::from_iter(BTreeMap::from_iter(on_ring.map(|it| (it.host, it.rack))));
        let partner_hosts = match ring.len() < LEAST_HOSTS_ON_A_RING {
            true => distinct(candidates.iter().map(|&it| places[it].host)),
            false => neighbours(&ring, own.host),
        };
        let has_fit_member = places.iter().any(|it| it.is_fit);
        Self { rank, places, room, has_fit_member, candidates, partner_hosts, partners: Vec::new(), turns: Vec::new() }
            .over_hosts(0)
    }

    /// Adds the nearest further hosts to the partners until there are so many. A member that reads the shares of several
    /// others needs that, since only those that hold a batch can work on it.
    pub fn over_hosts(mut self, hosts: usize) -> Self {
        let (places, own) = (&self.places, self.places[self.rank].host);
        let ring = 1 + places.iter().map(|it| it.host).max().unwrap_or(0);
        let mut further = distinct(self.candidates.iter().map(|&it| places[it].host));
        further.retain(|host| !self.partner_hosts.contains(host));
        further.sort_by_key(|&host| own.abs_diff(host).min(ring - own.abs_diff(host)));
        further.truncate(hosts.saturating_sub(self.partner_hosts.len()));
        self.partner_hosts.extend(further);

        let mut far = self.candidates.clone();
        far.retain(|&it| self.partner_hosts.contains(&places[it].host));
        // Ranks that are near each other have the same candidates, so each of them starts at a different one.
        let among_near = self.rank - self.candidates.iter().filter(|&&it| it < self.rank).count();
        let count = far.len().min(MOST_PARTNERS);
        self.partners = (0..count).map(|turn| far[(among_near + turn * far.len() / count) % far.len()]).collect();
        self
    }

    /// Gives each partner turns in proportion to its weight. Each rank has one of the `weights`.
    pub fn weighted(mut self, weights: &[usize]) -> Self {
        const MOST_TURNS: usize = 8;
        let heaviest = self.partners.iter().map(|&rank| weights[rank]).max().unwrap_or(1);
        let mut turns = Vec::new();
        for (at, &rank) in self.partners.iter().enumerate() {
            let own = (MOST_TURNS * weights[rank]).div_ceil(heaviest);
            turns.extend((0..own).map(|turn| (MOST_TURNS * turn / own, at)));
        }
        turns.sort_unstable();
        self.turns = turns.into_iter().map(|(_, at)| at).collect();
        self
    }

    /// There are none if this member is alone.
    pub fn partners(&self) -> &[usize] {
        &self.partners
    }

    /// Whether there are enough partners to pass over one that is slow.
    pub fn has_partner_in_reserve(&self) -> bool {
        self.partners.len() >= LEAST_PARTNERS_TO_PASS_OVER
    }

    /// Passes over the slowest partner, if it has at most three quarters of the fastest one's speed. Each rank has one of the `speeds`.
    pub fn without_slow_partner(mut self, speeds: &[u8]) -> Self {
        let rated = || self.partners.iter().map(|&rank| (usize::from(speeds[rank]), rank));
        if let Some(((least, slowest), (most, _))) = rated().min().zip(rated().max())
            && self.has_partner_in_reserve()
            && 4 * least <= 3 * most
        {
            self.partners.retain(|&rank| rank != slowest);
        }
        self
    }

    /// The same, but it adds further hosts to pass over a partner that has at most half of this member's speed.
    pub fn around_slow_partner(self, speeds: &[u8]) -> Self {
        let is_slow = |&rank: &usize| speeds[rank] <= speeds[self.rank] / 2;
        let needs_more = !self.has_partner_in_reserve() && self.partners.iter().any(is_slow);
        if needs_more { self.over_hosts(LEAST_PARTNERS_TO_PASS_OVER) } else { self }.without_slow_partner(speeds)
    }

    /// Whether these holders are so many `copies`, on as many hosts and in two racks, as far as the team allows that. Every
    /// member gets the same answer.
    pub fn are_enough(&self, holders: &[usize], copies: usize) -> bool {
        self.shortfall(holders, copies) == 0
    }

    /// What holders have that [are enough](Self::are_enough).
    pub fn redundancy(&self, copies: usize) -> Redundancy {
        let [nodes, hosts, racks] = self.room.map(|room| room.min(copies));
        Redundancy { racks, hosts, nodes }
    }

    /// The [targets](Self::targets) for something that only this member has.
    pub fn first_targets(&self, copies: usize, turn: usize) -> Vec<usize> {
        self.targets(&[self.rank], copies, turn)
    }

    /// The members that this one must send a copy, for there to be enough with the `holders`, of which it is one. Its
    /// partners take turns.
    pub fn targets(&self, holders: &[usize], copies: usize, turn: usize) -> Vec<usize> {
        let (mut all, size) = (holders.to_vec(), self.places.len());
        let turn = self.turns.get(turn % self.turns.len().max(1)).copied().unwrap_or(turn);
        while !self.are_enough(&all, copies) {
            let partners = (0..self.partners.len()).map(|at| self.partners[(turn + at) % self.partners.len()]);
            let others = |is_fit| {
                (1..size).map(|at| (self.rank + at) % size).filter(move |&it| self.places[it].is_fit == is_fit)
            };
            let mut best = (usize::MAX, 0);
            for other in partners.chain(others(true)).chain(others(false)) {
                all.push(other);
                let shortfall = self.shortfall(&all, copies);
                all.pop();
                if shortfall < best.0 {
                    best = (shortfall, other);
                }
                if shortfall == 0 {
                    break;
                }
            }
            all.push(best.1);
        }
        all.split_off(holders.len())
    }

    /// The nodes, hosts, racks and fit members that the holders are short of, added up.
    fn shortfall(&self, holders: &[usize], copies: usize) -> usize {
        let place = |rank: usize| [rank, self.places[rank].host, self.places[rank].rack];
        let short_of = |level: usize| {
            let is_new = |&at: &usize| holders[..at].iter().all(|&it| place(it)[level] != place(holders[at])[level]);
            self.room[level].min(copies).saturating_sub((0..holders.len()).filter(is_new).count())
        };
        let lacks_fit_member = self.has_fit_member && !holders.iter().any(|&it| self.places[it].is_fit);
        (0..self.room.len()).map(short_of).sum::<usize>() + usize::from(lacks_fit_member)
    }
}

/// How far apart on the ring the hosts are that have these first nodes.
pub(crate) fn distance_on_ring(a: usize, b: usize) -> u64 {
    ((a.abs_diff(b) as u64).wrapping_mul(GOLDEN_STEP) as i64).unsigned_abs()
}

fn distinct(numbers: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}

/// Numbers the hosts and the racks. A rack has the number of one of its hosts.
fn places(nodes: &[usize], locations: &[Location], unfit: &[usize], origin: Origin) -> Vec<Place> {
    let mut firsts = BTreeMap::new();
    for (&node, location) in nodes.iter().zip(locations) {
        firsts.entry(&location.host).or_insert(((node as u64).wrapping_mul(GOLDEN_STEP), location));
    }
    let ring = Vec::from_iter(BTreeMap::from_iter(firsts.into_values()).into_values());
    let mut by_rack = BTreeMap::<_, Vec<usize>>::new();
    ring.iter().enumerate().for_each(|(host, it)| by_rack.entry(&it.rack).or_default().push(host));
    let mut numbers = BTreeMap::new();
    for hosts in by_rack.values() {
        let is_dominant = ring.len() >= LEAST_HOSTS_ON_A_RING && 4 * hosts.len() > 3 * ring.len();
        let is_ignored = is_dominant && origin == Origin::Files;
        numbers.extend(hosts.iter().map(|&it| (&ring[it].host, (it, if is_ignored { it } else { hosts[0] }))));
    }
    let place = |(rank, location): (usize, &Location)| {
        let (host, rack) = numbers[&location.host];
        Place { host, rack, is_fit: !unfit.contains(&rank) }
    };
    locations.iter().enumerate().map(place).collect()
}

/// The hosts with which one is linked. The `ring` has the number and the rack of each host.
///
/// Each host takes one or two links on either side, to the nearest hosts of other racks that have one to spare. Those that
/// are left with fewer than two, since their rack is the largest, are linked to the hosts that have the fewest.
fn neighbours(ring: &[(usize, usize)], host: usize) -> Vec<usize> {
    let (size, has_racks) = (ring.len(), ring.iter().any(|it| it.1 != ring[0].1));
    let mut links = vec![Vec::new(); size];
    let may_link = |links: &[Vec<usize>], a: usize, b: usize| {
        a != b && (!has_racks || ring[a].1 != ring[b].1) && !links[a].contains(&b)
    };
    let each_way = if size < LEAST_HOSTS_FOR_FOUR_PARTNERS { 1 } else { 2 };
    let (mut ahead, mut behind) = (vec![each_way; size], vec![each_way; size]);
    for (a, b) in (1..size).flat_map(|distance| (0..size).map(move |a| (a, (a + distance) % size))) {
        if ahead[a] > 0 && behind[b] > 0 && may_link(&links, a, b) {
            (ahead[a], behind[b]) = (ahead[a] - 1, behind[b] - 1);
            links[a].push(b);
            links[b].push(a);
        }
    }
    for (a, least) in (1..=2).flat_map(|least| (0..size).map(move |a| (a, least))) {
        let others = (1..size).map(|distance| (a + distance) % size).filter(|&b| may_link(&links, a, b));
        if links[a].len() < least
            && let Some(b) = others.min_by_key(|&b| links[b].len())
        {
            links[a].push(b);
            links[b].push(a);
        }
    }
    links[ring.partition_point(|it| it.0 < host)].iter().map(|&it| ring[it].0).collect()
}

#[cfg(test)]
mod tests;
