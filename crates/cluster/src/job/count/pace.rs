use std::time::Duration;

use thresh_exchange::Result;
use thresh_table::{Cutter, Origin, Plan, Routes};
use tokio::time::Instant;

use crate::job::crew::Crew;
use crate::job::ingest::Reads;

fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

pub(super) fn shares(crew: &Crew, reads: &Reads, plan: &Plan) -> Result<Vec<u64>> {
    let trial = Duration::from_millis(knob("PACE_MS", 200.0) as u64);
    let routes = Routes::new(plan, &vec![Some(0); plan.shards()], 1);
    let tools = || (0.0, Cutter::new(plan), Vec::new());
    let paces = crew.team.for_each(crew.config().threads, tools, |(pace, cutter, spans), index| {
        let batch = crew.station.store.get(reads.to_scan[index].1)?;
        let mut cut = || cutter.cut(batch.stretches(spans), Origin::Reads, &routes, |_, _| Result::<()>::Ok(()));
        cut()?;
        let (began, mut bases) = (Instant::now(), 0);
        while began.elapsed() < trial {
            cut()?;
            bases += batch.summary().bases;
        }
        *pace += bases as f64 / began.elapsed().as_secs_f64();
        Ok(())
    })?;
    let pace: f64 = paces.iter().map(|it| it.0).sum();
    let ingest = crew.station.logbook.lock().load.busy_seconds["ingest"];
    crew.station.logbook.lock().load.busy_seconds.insert("pace".into(), pace);
    let speed = pace.powf(knob("PACE_A", 0.0)) / ingest.powf(knob("PACE_B", 0.0));
    let all = crew.team.all_gather(speed)?;
    let mean = all.iter().sum::<f64>() / all.len() as f64;
    Ok(all.iter().map(|it| (1000.0 * (it / mean).clamp(0.2, knob("PACE_CAP", 1.5))) as u64).collect())
}
