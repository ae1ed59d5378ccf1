//! Teams in memory whose connections are stalled and cut.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use thresh_pool::Pool;
use tokio::io::{DuplexStream, copy_bidirectional, duplex};
use tokio::sync::watch;

use super::*;
use crate::{Grid, Interrupted, Result, Routing, Setup, Team, Threads};

const LINK_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Sound,
    Stalled,
    /// Whatever is on its way is lost.
    Cut,
}

#[derive(Default)]
struct Network {
    teams: Mutex<BTreeMap<usize, Weak<Team>>>,
    /// Every connection that has been made, with its two ranks.
    connections: Mutex<Vec<([usize; 2], watch::Sender<Health>)>>,
    refuses: AtomicBool,
    notes: Mutex<Vec<String>>,
}

impl Network {
    fn connect(&self, ranks: [usize; 2]) -> [DuplexStream; 2] {
        let [(near, mut a), (far, mut b)] = [(); 2].map(|()| duplex(20_000));
        let (sender, mut health) = watch::channel(Health::Sound);
        self.connections.lock().push((ranks, sender));
        tokio::spawn(async move {
            let mut relay = std::pin::pin!(copy_bidirectional(&mut a, &mut b));
            loop {
                let now = *health.borrow_and_update();
                tokio::select! {
                    _ = &mut relay, if now == Health::Sound => return,
                    changed = health.changed() => if changed.is_err() || *health.borrow() == Health::Cut { return },
                }
            }
        });
        [near, far]
    }

    /// Affects the present connections between ranks 0 and 1, or else all.
    fn set(&self, health: Health, are_all_meant: bool) {
        let connections = self.connections.lock();
        let meant = connections.iter().filter(|(ranks, _)| are_all_meant || ranks[0] + ranks[1] == 1);
        meant.for_each(|(_, sender)| _ = sender.send(health));
    }
}

struct Member(Arc<Network>, usize);

impl Dialler for Member {
    fn dial(&self, peer: usize, request: Request) -> Pin<Box<dyn Future<Output = io::Result<Wire>> + Send>> {
        let (network, rank) = (self.0.clone(), self.1);
        Box::pin(async move {
            let team = network.teams.lock()[&peer].upgrade().filter(|_| !network.refuses.load(Relaxed));
            let (team, [near, far]) = (team.ok_or(io::ErrorKind::ConnectionRefused)?, network.connect([rank, peer]));
            team.accept_renewal(request, far.into());
            Ok(near.into())
        })
    }

    fn note(&self, _: usize, what: String) {
        self.0.notes.lock().push(what);
    }
}

/// Takes so many steps of each kind, and checks all that arrives. Rank 0 calls `meddle` in the midst of each exchange.
fn run(grid: Grid, pool: u64, steps: u64, meddle: impl Fn(&Network, u64) + Sync) -> (Vec<Result<()>>, Vec<String>) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_time().build().unwrap();
    let (_within, network, size) = (runtime.enter(), Arc::<Network>::default(), grid.size());
    let mut pipes = Vec::from_iter((0..size).map(|_| Vec::new()));
    for (rank, peer) in (0..size).flat_map(|rank| grid.peers(rank).into_iter().map(move |peer| (rank, peer))) {
        if rank < peer {
            network.connect([rank, peer]).into_iter().zip([rank, peer]).for_each(|(end, at)| pipes[at].push(end));
        }
    }
    let teams = Vec::from_iter(pipes.into_iter().enumerate().map(|(rank, pipes)| {
        let setup = Setup {
            rank,
            grid,
            threads: 1,
            send_budget: 200_000,
            link_timeout: LINK_TIMEOUT,
            spans_hosts: true,
            dialler: Some(Arc::new(Member(network.clone(), rank))),
            scheduler: Arc::new(Threads),
            link_readers: None,
            pool: Pool::new(pool, std::env::temp_dir()),
            gauges: Arc::default(),
        };
        let team = Arc::new(Team::new(setup, pipes));
        network.teams.lock().insert(rank, Arc::downgrade(&team));
        team
    }));
    let message =
        |step: u64, from: usize, tag: u64| vec![(step + tag) as u8 ^ from as u8; 1 + 997 * (tag * tag % 41) as usize];
    let program = |team: &Team| {
        team.keep_frames()?;
        for step in 0..steps {
            assert_eq!(team.all_reduce(step, |a, b| a + b)?, step * size as u64);
            let mut arrived = team.exchange(|post| {
                for tag in 0..20 {
                    if (team.rank(), tag) == (0, 10) {
                        meddle(&network, step);
                    }
                    (0..size).try_for_each(|to| post.send(to, tag, &message(step, team.rank(), tag)))?;
                }
                Ok(())
            })?;
            arrived.sort_by_key(|it| (it.from, it.tag));
            assert!(
                arrived
                    .iter()
                    .map(|it| (it.from, it.tag))
                    .eq((0..size).flat_map(|from| (0..20).map(move |tag| (from, tag))))
            );
            assert!(arrived.iter().all(|it| it.bytes == message(step, it.from, it.tag)));
        }
        Ok(())
    };
    let results = std::thread::scope(|scope| {
        let threads = Vec::from_iter(teams.iter().map(|team| {
            scope.spawn(|| {
                let _within = runtime.enter();
                program(team)
                    .inspect_err(|_| teams.iter().for_each(|it| it.interrupter().interrupt(Interrupted::Dissolved)))
            })
        }));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    (results, network.notes.lock().clone())
}

#[test]
fn every_message_arrives_once_though_all_connections_are_cut_in_each_step() {
    for grid in [Grid::new(3, Routing::Direct), Grid::new(7, Routing::TwoHop)] {
        let (results, notes) = run(grid, u64::MAX, 8, |network, _| network.set(Health::Cut, true));
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        assert!(notes.len() >= 8 && notes.iter().all(|note| note.starts_with("was replaced")), "{notes:?}");
    }
}

#[test]
fn a_connection_that_stalls_for_good_is_replaced() {
    let (results, notes) =
        run(Grid::new(3, Routing::Direct), u64::MAX, 1, |network, _| network.set(Health::Stalled, false));
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    assert!(notes.iter().any(|note| note.starts_with("was replaced: it was silent")), "{notes:?}");
}

#[test]
fn a_stall_that_outlasts_the_time_out_is_waited_for_if_too_little_could_be_kept() {
    let (results, notes) = run(Grid::new(2, Routing::Direct), 0, 1, |network, _| {
        network.set(Health::Stalled, false);
        let connection = network.connections.lock()[0].1.clone();
        std::thread::spawn(move || (std::thread::sleep(LINK_TIMEOUT * 5 / 4), connection.send(Health::Sound)));
    });
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    assert!(!notes.is_empty() && notes.iter().all(|note| note.starts_with("is waited for")), "{notes:?}");
}

#[test]
fn a_cut_ends_the_team_without_a_time_out_if_the_peer_refuses_or_frames_are_gone() {
    for (pool, refuses) in [(u64::MAX, true), (0, false)] {
        let began = Instant::now();
        let (results, _) = run(Grid::new(2, Routing::Direct), pool, 1, |network, _| {
            network.refuses.store(refuses, Relaxed);
            // A cut between two frames would lose none. So the connection first takes some that it never delivers.
            network.set(Health::Stalled, false);
            let health = network.connections.lock()[0].1.clone();
            std::thread::spawn(move || {
                std::thread::sleep(LINK_TIMEOUT / 20);
                health.send(Health::Cut)
            });
        });
        let is_explained = |it: &Result<()>| it.as_ref().is_err_and(|it| it.to_string().contains("no new connection"));
        assert!(results.iter().any(is_explained) && began.elapsed() < LINK_TIMEOUT, "{results:?}");
    }
}
