//! Reads how the machine's cores have spent their time, which shows what other programs and other tenants have taken.

use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity};

/// Linux counts these times in hundredths of a second, whatever its own tick.
const TICK: Duration = Duration::from_millis(10);

/// Running totals, each the mean over the cores on which this process may run.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CoreTimes {
    /// Running any program, or the kernel.
    pub busy: Duration,
    /// Idle, while a program waits for a disk.
    pub disk: Duration,
    /// Wanted by this virtual machine, and given to another.
    pub stolen: Duration,
    /// The number of those cores.
    pub cores: u32,
}

impl CoreTimes {
    /// Gives nothing if the system does not tell.
    pub fn read() -> Option<Self> {
        let own = sched_getaffinity(None).ok()?;
        Self::parse(&thresh_files::read_text("/proc/stat").ok()?, |core| core < CpuSet::MAX_CPU && own.is_set(core))
    }

    fn parse(stat: &str, is_own: impl Fn(usize) -> bool) -> Option<Self> {
        let (mut sums, mut cores) = ([0; 8], 0);
        for line in stat.lines().map_while(|line| line.strip_prefix("cpu")) {
            let (core, ticks) = line.split_once(' ')?;
            if core.parse().is_ok_and(&is_own) {
                cores += 1;
                for (sum, ticks) in sums.iter_mut().zip(ticks.split(' ')) {
                    *sum += ticks.parse::<u64>().ok()?;
                }
            }
        }
        let [user, nice, system, _idle, disk, interrupts, soft_interrupts, stolen] = sums;
        let mean = |ticks: u64| TICK.mul_f64(ticks as f64).checked_div(cores);
        let busy = mean(user + nice + system + interrupts + soft_interrupts)?;
        Some(Self { busy, disk: mean(disk)?, stolen: mean(stolen)?, cores })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_of_this_process_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 7 7 7 7 7 7 7 7 0 0\ncpu1 100 0 50 999 20 0 50 300 0 0\n\
                    cpu2 150 50 0 999 80 0 0 100 0 0\nintr 1 2 3\n";
        let (busy, disk, stolen) = (Duration::from_secs(2), Duration::from_millis(500), Duration::from_secs(2));
        assert_eq!(CoreTimes::parse(stat, |core| core > 0), Some(CoreTimes { busy, disk, stolen, cores: 2 }));
        assert_eq!(CoreTimes::parse(stat, |_| false), None);
        assert!(CoreTimes::read().is_some_and(|times| times.cores > 0));
    }
}
