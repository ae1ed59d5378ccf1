//! What clients do, through the real [`Client`].

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use thresh_cluster::{Client, ClientError, Submission};
use thresh_dna::{Kmer, with_width};
use thresh_reads::Batch;
use tokio::time::{sleep, timeout};

use crate::entropy::{millis, one_in, pick};
use crate::judge::Judge;
use crate::workload::{Input, Workload};

/// What a client is told whose batch differs from the one that has its name.
pub const OTHER_READS: &str = "before with other reads";
/// The entry in the tally that counts what [`submit_for_ever`] has had acknowledged.
pub const BATCHES_OF_LOAD: &str = "batches of the load";
const FORGERS_PATIENCE: Duration = Duration::from_secs(2);

/// Submits a stream from its start, several batches at a time and some of them twice, and closes it.
pub async fn submit(client: Arc<Client>, judge: Arc<Judge>, input: usize) -> Result<(), ClientError> {
    submit_range(client.clone(), judge.clone(), input, 0..judge.workload.inputs[input].batches.len()).await?;
    close(client, judge, input).await
}

pub async fn submit_range(
    client: Arc<Client>,
    judge: Arc<Judge>,
    input: usize,
    ordinals: Range<usize>,
) -> Result<(), ClientError> {
    tokio::spawn(client.clone().keep_job_waiting());
    let stream = client.stream(&judge.workload.inputs[input].declared.name).await?;
    let ordinals: Vec<usize> = ordinals.flat_map(|ordinal| vec![ordinal; pick(&[1, 1, 1, 2])]).collect();
    let submit = |ordinal| submit_batch(&stream, &judge, input, ordinal);
    stream::iter(ordinals).map(submit).buffer_unordered(pick(&[1, 4, 8])).try_collect().await
}

/// Keeps the job as busy as a client with a long stream would.
pub async fn submit_for_ever(
    client: Arc<Client>,
    judge: Arc<Judge>,
    ordinals: Range<usize>,
) -> Result<(), ClientError> {
    tokio::spawn(client.clone().keep_job_waiting());
    let Input { declared, batches, .. } = &judge.workload.inputs[0];
    let stream = client.stream(&declared.name).await?;
    let submit = async |ordinal: usize| {
        stream.submit(ordinal as u64, &batches[ordinal]).await.inspect(|()| judge.count(BATCHES_OF_LOAD, 1))
    };
    stream::iter(ordinals.cycle()).map(&submit).buffer_unordered(8).try_collect().await
}

pub async fn close(client: Arc<Client>, judge: Arc<Judge>, input: usize) -> Result<(), ClientError> {
    let Input { declared, batches, .. } = &judge.workload.inputs[input];
    let stream = client.stream(&declared.name).await?;
    judge.closing(input);
    stream.close(&batches.iter().map(Batch::digest).collect()).await
}

async fn submit_batch(stream: &Submission<'_>, judge: &Judge, input: usize, ordinal: usize) -> Result<(), ClientError> {
    let (batches, began) = (&judge.workload.inputs[input].batches, judge.now());
    stream.submit(ordinal as u64, &batches[ordinal]).await?;
    judge.acknowledged(input, ordinal, began);
    let other = pick(batches);
    if one_in(16) && other.digest() != batches[ordinal].digest() && stream.submit(ordinal as u64, &other).await.is_ok()
    {
        judge.took_other_reads(&format!("batch {ordinal} of input {input}"));
    }
    Ok(())
}

/// Sends other reads under names that have been acknowledged, for as long as the job runs and whatever befalls it.
pub async fn forge(client: Arc<Client>, judge: Arc<Judge>) -> Result<(), ClientError> {
    let attempt = async |(input, ordinal): (usize, usize)| {
        let Input { declared, batches, .. } = &judge.workload.inputs[input];
        let other = pick(batches);
        if other.digest() == batches[ordinal].digest() {
            return;
        }
        let submit = async { client.stream(&declared.name).await?.submit(ordinal as u64, &other).await };
        match timeout(FORGERS_PATIENCE, submit).await {
            Ok(Ok(())) => judge.took_other_reads(&format!("batch {ordinal} of input {input}")),
            Ok(Err(ClientError::Refused(reason))) => {
                judge.count("forgeries refused", reason.contains(OTHER_READS).into())
            }
            _ => {}
        }
    };
    loop {
        join_all(judge.some_acknowledged(4).into_iter().map(&attempt)).await;
        sleep(millis(50..=500)).await;
    }
}

/// Looks up k-mers over and over. Once the faults are over and the job has published, it stops the job.
pub async fn query(client: Arc<Client>, judge: Arc<Judge>, is_calm: Arc<AtomicBool>) -> Result<(), ClientError> {
    let k = client.k().await?;
    let counts = Workload::counts(&judge.workload, k);
    loop {
        let was_calm = is_calm.load(Relaxed);
        let asked: Vec<_> = (0..fastrand::usize(1..60)).map(|_| pick(&counts)).collect();
        let answers = with_width!(k, W => {
            let kmers: Vec<_> = asked.iter().map(|(letters, _)| Kmer::<W>::from_letters(letters).unwrap()).collect();
            client.counts(&kmers).await?
        });
        judge.looked_up(&asked, &answers);
        if was_calm && client.status().await?.published {
            client.stop().await?;
        }
        sleep(Duration::from_millis(20) + millis(0..=500)).await;
    }
}
