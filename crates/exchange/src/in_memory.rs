//! A whole team inside one process, for testing the programs that run on teams.

use std::sync::Arc;
use std::time::Duration;

use thresh_pool::Pool;
use tokio::io::DuplexStream;

use crate::{Grid, Interrupted, Routing, Setup, Team, Threads};

const PIPE_BYTES: usize = 256 << 10;

impl Team {
    /// Runs a program on each of `nodes` nodes that are linked by pipes in memory, and gives their results in order.
    pub fn run_in_memory<T: Send>(nodes: usize, threads: usize, program: impl Fn(&Team) -> T + Sync) -> Vec<T> {
        Self::run_with_pools(nodes, threads, u64::MAX, program)
    }

    /// Like [`Team::run_in_memory`], but each node has a pool of `pool_bytes` and spills to the temporary folder.
    pub fn run_with_pools<T: Send>(
        nodes: usize,
        threads: usize,
        pool_bytes: u64,
        program: impl Fn(&Team) -> T + Sync,
    ) -> Vec<T> {
        Self::run_with_own_pools(&vec![pool_bytes; nodes], threads, program)
    }

    /// The same, with a node for each of the sizes of pool in a list.
    pub fn run_with_own_pools<T: Send>(pools: &[u64], threads: usize, program: impl Fn(&Team) -> T + Sync) -> Vec<T> {
        Self::run_with_limits(Grid::new(pools.len(), Routing::Auto), threads, 16 << 20, pools, program)
    }

    #[cfg(test)]
    pub(crate) fn run_on_grid<T: Send>(
        grid: Grid,
        threads: usize,
        send_budget: usize,
        pool_bytes: u64,
        program: impl Fn(&Team) -> T + Sync,
    ) -> Vec<T> {
        Self::run_with_limits(grid, threads, send_budget, &vec![pool_bytes; grid.size()], program)
    }

    fn run_with_limits<T: Send>(
        grid: Grid,
        threads: usize,
        send_budget: usize,
        pools: &[u64],
        program: impl Fn(&Team) -> T + Sync,
    ) -> Vec<T> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads.max(4))
            .enable_time()
            .build()
            .expect("threads can start");
        let _within = runtime.enter();
        let mut pipes: Vec<Vec<DuplexStream>> = (0..grid.size()).map(|_| Vec::new()).collect();
        for rank in 0..grid.size() {
            for peer in grid.peers(rank).into_iter().filter(|&peer| peer > rank) {
                let (near, far) = tokio::io::duplex(PIPE_BYTES);
                pipes[rank].push(near);
                pipes[peer].push(far);
            }
        }
        let team = |(rank, pipes): (usize, _)| {
            let (link_timeout, scheduler) = (Duration::from_secs(3600), Arc::new(Threads));
            let pool = Pool::new(pools[rank], std::env::temp_dir());
            Team::new(
                Setup {
                    rank,
                    grid,
                    threads,
                    send_budget,
                    link_timeout,
                    spans_hosts: false,
                    dialler: None,
                    link_readers: None,
                    scheduler,
                    pool,
                    gauges: Arc::default(),
                },
                pipes,
            )
        };
        let teams: Vec<Team> = pipes.into_iter().enumerate().map(team).collect();
        let run = |team| {
            let _within = runtime.enter();
            // The others would wait for ever for a node that has panicked.
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| program(team)))
                .inspect_err(|_| teams.iter().for_each(|team| team.interrupter().interrupt(Interrupted::Dissolved)))
        };
        std::thread::scope(|scope| {
            let nodes: Vec<_> = teams.iter().map(|team| scope.spawn(move || run(team))).collect();
            let results = nodes.into_iter().map(|node| node.join().expect("panics are caught"));
            results.map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;
    use crate::Sink;

    fn grids() -> impl Iterator<Item = Grid> {
        [1, 2, 3, 7, 10].into_iter().flat_map(|size| [Routing::Direct, Routing::TwoHop].map(|by| Grid::new(size, by)))
    }

    #[test]
    fn every_message_arrives_once_and_in_its_own_step() {
        let content = |from: usize, to: usize, tag: u64| vec![(from * 16 + to) as u8; tag as usize * 37 % 3000];
        for grid in grids() {
            Team::run_on_grid(grid, 3, 4096, u64::MAX, |team| {
                for step in 0..4 {
                    let tags = 50 * step..50 * step + 50;
                    let messages = team.exchange(|post| {
                        let send = |tag| {
                            (0..team.size()).try_for_each(|to| post.send(to, tag, &content(team.rank(), to, tag)))
                        };
                        team.map(tags.clone().collect(), send).map(drop)
                    });
                    let mut got: Vec<_> = messages.unwrap().into_iter().map(|p| (p.from, p.tag, p.bytes)).collect();
                    got.sort();
                    let from = |from| tags.clone().map(move |tag| (from, tag, content(from, team.rank(), tag)));
                    assert_eq!(got, (0..team.size()).flat_map(from).collect::<Vec<_>>());
                }
            });
        }
    }

    #[test]
    fn every_node_learns_the_bytes_that_the_team_has_sent() {
        for grid in grids().chain([Grid::new(105, Routing::Direct)]) {
            let totals = Team::run_on_grid(grid, 1, 1 << 20, u64::MAX, |team| {
                let send = |post: &crate::Post| {
                    post.add(crate::Sums::of([0, 1 + team.rank() as u64]));
                    post.send(team.rank() / 2, 0, &vec![0; 1 + team.rank()])
                };
                let inbox = Arc::new(parking_lot::Mutex::new(Vec::new()));
                let total = team.exchange_summing(crate::Volume::Full, inbox, send).unwrap().1.0[1];
                let light = team.exchange_light(vec![(team.rank() / 2, vec![0; 1 + team.rank()])]).unwrap().1;
                [total, light, team.all_reduce(1 + team.rank() as u64, |a, b| a + b).unwrap()]
            });
            assert_eq!(totals, vec![[(1..=grid.size() as u64).sum::<u64>(); 3]; grid.size()]);
        }
    }

    /// In the last steps, some links have much to carry, some a little, and some nothing.
    #[test]
    fn small_exchanges_of_a_large_team_take_few_frames_and_may_alternate_with_others() {
        const BUDGET: usize = 64 << 10;
        let len = |step: u64, from: usize, to: usize| match step {
            1 | 5 => Some(1),
            2 | 3 => Some(3000),
            4 => Some(0),
            _ => [None, Some(9), Some(9), Some(200), Some(3000)][(from * 7 + to * to + step as usize) % 5],
        };
        for size in [49, 50, 62] {
            Team::run_on_grid(Grid::new(size, Routing::Direct), 1, BUDGET, u64::MAX, |team| {
                for step in 1..9 {
                    let (inbox, rank) = (Arc::new(parking_lot::Mutex::new(Vec::<crate::Message>::new())), team.rank());
                    let content = |from, to| len(step, from, to).map(|len| vec![to as u8; len]);
                    let send = |post: &crate::Post| {
                        post.add(crate::Sums::of([1 << rank]));
                        (0..size).try_for_each(|to| content(rank, to).map_or(Ok(()), |it| post.send(to, step, &it)))
                    };
                    let sums = team.exchange_summing(crate::Volume::Full, inbox.clone(), send).unwrap().1;
                    assert_eq!(sums.0[0], (1 << size) - 1);
                    let mut got: Vec<_> = inbox.lock().drain(..).map(|it| (it.from, it.tag, it.bytes)).collect();
                    got.sort();
                    assert!(got.into_iter().eq((0..size).filter_map(|from| Some((from, step, content(from, rank)?)))));
                    assert!(step > 1 || team.gauges().sent().0 < size as u64 / 2);
                }
                assert!(team.gauges().peak_buffered() <= BUDGET as u64);
            });
        }
    }

    #[test]
    fn a_node_that_has_ended_holds_up_nobody_while_it_works_on() {
        for grid in grids().chain([Grid::new(50, Routing::Direct)]) {
            let finished = AtomicUsize::new(0);
            Team::run_on_grid(grid, 1, 4096, u64::MAX, |team| {
                let end_early = |post: &crate::Post| {
                    post.send(0, 0, &[1])?;
                    post.end()?;
                    while team.rank() == 0 && finished.load(SeqCst) + 1 < team.size() {
                        std::thread::sleep(Duration::from_millis(1));
                    }
                    Ok(())
                };
                assert_eq!(team.exchange(end_early).unwrap().len(), if team.rank() == 0 { team.size() } else { 0 });
                finished.fetch_add(1, SeqCst);
            });
        }
    }

    #[test]
    fn messages_that_overfill_a_pipe_arrive_whole_among_small_ones() {
        let content =
            |from: usize, tag: u64| vec![from as u8 + tag as u8; [PIPE_BYTES + 9, 10, 150_000][tag as usize % 3]];
        for routing in [Routing::Direct, Routing::TwoHop] {
            Team::run_on_grid(Grid::new(4, routing), 3, 4 << 20, u64::MAX, |team| {
                for step in 0..4 {
                    let tags = 9 * step..9 * step + 9;
                    let messages = team.exchange(|post| {
                        let send = |tag| (0..4).try_for_each(|to| post.send(to, tag, &content(team.rank(), tag)));
                        team.map(tags.clone().collect(), send).map(drop)
                    });
                    let is_right =
                        |it: &&crate::Message| tags.contains(&it.tag) && it.bytes == content(it.from, it.tag);
                    assert_eq!(messages.unwrap().iter().filter(is_right).count(), 4 * 9);
                }
            });
        }
    }

    #[test]
    fn a_light_exchange_delivers_every_message_in_three_frames_a_node() {
        let content = |from: usize, to: usize| vec![(from * 16 + to) as u8; (from + 2 * to) % 5];
        for grid in grids() {
            let ranks = || 0..grid.size();
            let posted: usize = ranks().flat_map(|from| ranks().map(move |to| content(from, to).len())).sum();
            let frames = Team::run_on_grid(grid, 1, 4096, u64::MAX, |team| {
                let messages = ranks().map(|to| (to, content(team.rank(), to))).collect();
                let (messages, bytes) = team.exchange_light(messages).unwrap();
                let mut got: Vec<_> = messages.into_iter().map(|message| (message.from, message.bytes)).collect();
                got.sort();
                assert_eq!(got, ranks().map(|from| (from, content(from, team.rank()))).collect::<Vec<_>>());
                assert_eq!(bytes, posted as u64);
                team.gauges().sent().0
            });
            assert!(frames.into_iter().sum::<u64>() < 3 * grid.size() as u64);
        }
    }

    /// Each node starts a chain whose length grows with its rank, and that forks at every twentieth message.
    #[test]
    fn a_conversation_ends_once_every_message_has_been_handled() {
        fn messages_from(left: u8) -> usize {
            1 + left.checked_sub(1).map_or(0, |next| messages_from(next) << usize::from(left.is_multiple_of(20)))
        }
        for grid in grids() {
            let first = |rank: usize| (11 * rank % 60) as u8;
            let handled = Team::run_on_grid(grid, 1, 4096, u64::MAX, |team| {
                let mut handled = 0;
                for _ in 0..3 {
                    let converse = team.converse(|messages, send| {
                        handled += messages.len();
                        let mut next = Vec::from_iter(messages.is_empty().then(|| first(team.rank())));
                        for left in messages.iter().map(|it| it.bytes[0]).filter(|&left| left > 0) {
                            next.extend(vec![left - 1; 1 << usize::from(left.is_multiple_of(20))]);
                        }
                        next.into_iter()
                            .try_for_each(|left| send((team.rank() + usize::from(left)) % team.size(), &[left]))
                    });
                    converse.unwrap();
                }
                handled
            });
            let expected: usize = (0..grid.size()).map(|rank| 3 * messages_from(first(rank))).sum();
            assert_eq!(handled.into_iter().sum::<usize>(), expected);
        }
    }

    #[test]
    fn one_node_gathers_all_values_and_answers_each_node() {
        for grid in grids().chain([Grid::new(105, Routing::Direct)]) {
            let finished = Team::run_on_grid(grid, 1, 1 << 20, u64::MAX, |team| {
                let mut finished = 0;
                // The root is another one in each step.
                for step in 0..3 {
                    let answer = team.gather_and_scatter(team.rank(), |mut ranks| {
                        finished += 1;
                        ranks.sort_unstable();
                        Ok(ranks.into_iter().map(|rank| (step, rank)).collect())
                    });
                    assert_eq!(answer, Ok((step, team.rank())));
                }
                finished
            });
            assert_eq!(finished.into_iter().sum::<usize>(), 3);
        }
    }

    #[test]
    fn reductions_merge_in_the_order_of_ranks() {
        for grid in grids() {
            for ranks in Team::run_on_grid(grid, 1, 4096, u64::MAX, |team| team.all_gather(team.rank()).unwrap()) {
                assert_eq!(ranks, (0..grid.size()).collect::<Vec<_>>());
            }
        }
    }

    #[test]
    fn a_scan_gives_each_node_what_lower_ranks_gave_under_its_keys() {
        let keys = |rank: usize| (1..6).filter(move |key| (rank + 1).is_multiple_of(*key));
        for grid in grids() {
            let scan = |team: &Team| {
                let values = || keys(team.rank()).map(|key| (key, vec![team.rank()])).collect();
                // Each has another root.
                let scans = [(); 12].map(|()| team.exclusive_scan(values(), |a, b| [&a[..], b].concat()).unwrap());
                assert!(scans.iter().all(|it| *it == scans[0]));
                scans[0].clone()
            };
            for (rank, found) in Team::run_on_grid(grid, 1, 4096, u64::MAX, scan).into_iter().enumerate() {
                let lower = |key: usize| (key, (key - 1..rank).step_by(key).collect::<Vec<_>>());
                assert!(found.into_iter().eq(keys(rank).map(lower).filter(|(_, ranks)| !ranks.is_empty())));
            }
        }
    }

    #[test]
    fn no_node_leaves_a_step_before_all_have_posted() {
        for grid in grids() {
            let posted = AtomicUsize::new(0);
            Team::run_on_grid(grid, 1, 4096, u64::MAX, |team| {
                let post_late = |_: &crate::Post| {
                    std::thread::sleep(Duration::from_millis(2 * team.rank() as u64));
                    posted.fetch_add(1, SeqCst);
                    Ok(())
                };
                team.exchange(post_late).unwrap();
                assert_eq!(posted.load(SeqCst), team.size());
            });
        }
    }

    #[test]
    fn the_frames_of_a_lone_link_are_delivered_side_by_side_and_all_within_their_step() {
        /// No delivery ends before a second one has begun.
        struct Meeting(std::sync::Barrier, AtomicUsize, AtomicUsize);
        impl Sink for Meeting {
            fn accept(&self, _: usize, tag: u64, _: &[u8]) -> std::io::Result<()> {
                if self.1.fetch_add(1, SeqCst) < 2 {
                    self.0.wait();
                }
                self.2.fetch_add(1, SeqCst);
                if tag == 100 { Err(std::io::Error::other("the disk is full")) } else { Ok(()) }
            }
        }
        for (tags, expected) in [(0..100, Ok(100)), (1..101, Err(Interrupted::Local("the disk is full".into())))] {
            let results = Team::run_on_grid(Grid::new(2, Routing::Direct), 8, 1 << 20, u64::MAX, |team| {
                let sink = Arc::new(Meeting(std::sync::Barrier::new(2), 0.into(), 0.into()));
                let mut tags = tags.clone().filter(|_| team.rank() == 0);
                team.exchange_into(sink.clone(), |post| tags.try_for_each(|tag| post.send(1, tag, &[0; 200_000])))?;
                Ok(sink.2.load(SeqCst))
            });
            assert_eq!(results[1], expected);
        }
    }

    #[test]
    fn a_slow_receiver_holds_its_senders_within_their_budget() {
        const BUDGET: usize = 64 << 10;
        const MESSAGES: usize = 2000;
        struct Slow(AtomicUsize);
        impl Sink for Slow {
            fn accept(&self, _: usize, _: u64, _: &[u8]) -> std::io::Result<()> {
                if self.0.fetch_add(1, SeqCst).is_multiple_of(200) {
                    std::thread::sleep(Duration::from_millis(1));
                }
                Ok(())
            }
        }
        let sink = Arc::new(Slow(AtomicUsize::new(0)));
        let peaks = Team::run_on_grid(Grid::new(9, Routing::TwoHop), 1, BUDGET, u64::MAX, |team| {
            team.exchange_into(sink.clone(), |post| (0..MESSAGES).try_for_each(|_| post.send(4, 0, &[0; 1000])))
                .unwrap();
            team.gauges().peak_buffered()
        });
        assert_eq!(sink.0.load(SeqCst), 9 * MESSAGES);
        assert!((BUDGET / 4..=BUDGET).contains(&(peaks.into_iter().max().unwrap() as usize)));
    }

    #[test]
    fn waiting_for_a_late_member_keeps_no_link_busy() {
        const LATE: Duration = Duration::from_secs(4);
        let busy = Team::run_on_grid(Grid::new(4, Routing::Direct), 1, 1 << 20, u64::MAX, |team| {
            team.exchange(|_| Ok(())).unwrap();
            std::thread::sleep(LATE * u32::from(team.rank() == 2));
            team.exchange(|post| (0..4).try_for_each(|to| post.send(to, 0, &[0; 100_000]))).unwrap();
            assert!(team.inflows().all(|(_, inflow)| inflow.bytes > 100_000));
            team.inflows().map(|(_, inflow)| inflow.busy).max().unwrap()
        });
        assert!(busy.iter().all(|&busy| busy < LATE * 3 / 4), "{busy:?}");
    }
}
