//! A node survives any request: one made up, a real one that is damaged, or a lookup of any keys.
//!
//! One job takes input after input until one of them ends it, so a crash may need its predecessors.
#![no_main]

use std::sync::Mutex;
use std::time::Duration;

use thresh_fuzz::Job;
use tokio::runtime::{Builder, Runtime};

/// Some requests are answered only when there is news.
const PATIENCE: Duration = Duration::from_millis(2);

static TARGET: Mutex<Option<(Runtime, Job)>> = Mutex::new(None);

fn start() -> (Runtime, Job) {
    let runtime = Builder::new_current_thread().enable_time().build().unwrap();
    let job = runtime.block_on(Job::start());
    (runtime, job)
}

libfuzzer_sys::fuzz_target!(|input: (u8, u8, &[u8])| {
    let (kind, pick, bytes) = input;
    let mut target = TARGET.lock().unwrap();
    if let Some((runtime, _)) = target.take_if(|(_, job)| job.has_ended()) {
        runtime.shutdown_background();
    }
    let (runtime, job) = target.get_or_insert_with(start);
    let frame = match kind % 3 {
        0 => bytes.to_vec(),
        1 => {
            let real = &job.overheard[usize::from(pick) % job.overheard.len()];
            real.iter().zip(bytes.iter().chain(std::iter::repeat(&0))).map(|(byte, flip)| byte ^ flip).collect()
        }
        _ => {
            let (number, variant, plan): (u64, u32, u64) = postcard::from_bytes(job.overheard.last().unwrap()).unwrap();
            postcard::to_stdvec(&(number, variant, plan, bytes)).unwrap()
        }
    };
    runtime.block_on(async { drop(tokio::time::timeout(PATIENCE, job.ask(&frame)).await) });
});
