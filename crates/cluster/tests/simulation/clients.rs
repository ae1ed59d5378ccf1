//! What clients do, through the real [`Client`].

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use thresh_cluster::{BatchDigests, Client, ClientError, Submission};
use thresh_dna::{Kmer, with_width};
use thresh_reads::Batch;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::entropy::{millis, one_in, pick};
use crate::judge::{Asked, Judge};
use crate::workload::{Input, Workload};

/// What a client is told whose batch differs from the one that has its name.
const OTHER_READS: &str = "before with other reads";
/// The entry in the tally that counts what [`submit_for_ever`] has had acknowledged.
pub const BATCHES_OF_LOAD: &str = "batches of the load";
/// The entry that counts what [`acknowledge_late`] has saved.
pub const LATE_BATCHES: &str = "batches that are acknowledged late";
const LAST_FORGED_CLOSING: Duration = Duration::from_secs(40);
const FORGERS_PATIENCE: Duration = Duration::from_secs(2);

/// Submits a stream, several batches at a time and some of them twice, and closes it. Mostly it leaves out what has been
/// acknowledged before, since sending that again would hide its loss.
pub async fn submit(client: Arc<Client>, judge: Arc<Judge>, input: usize) -> Result<(), ClientError> {
    let (all, repeats_all) = (0..judge.workload.inputs[input].batches.len(), one_in(4));
    let ordinals = Vec::from_iter(all.filter(|&ordinal| repeats_all || !judge.is_safe(input, ordinal)));
    submit_range(client.clone(), judge.clone(), input, ordinals).await?;
    if let Some(wait) = judge.workload.first_closing.checked_sub(judge.now()) {
        sleep(wait).await;
    }
    close(client, judge, input).await
}

pub async fn submit_range(
    client: Arc<Client>,
    judge: Arc<Judge>,
    input: usize,
    ordinals: impl IntoIterator<Item = usize>,
) -> Result<(), ClientError> {
    tokio::spawn(client.clone().keep_job_waiting());
    let stream = client.stream(&judge.workload.inputs[input].declared.name).await?;
    let ordinals: Vec<usize> = ordinals.into_iter().flat_map(|ordinal| vec![ordinal; pick(&[1, 1, 1, 2])]).collect();
    let batches = &judge.workload.inputs[input].batches;
    let check = async |ordinal: usize, asked| {
        judge.acknowledged(input, stream.source().id, ordinal, asked);
        let other = pick(batches);
        let is_forged = one_in(16) && other.digest() != batches[ordinal].digest();
        if is_forged && let Some(Ok(())) = unless_forgotten(&judge, stream.submit(ordinal as u64, &other)).await {
            panic!("promise 1: other reads are acknowledged as batch {ordinal} of input {input}");
        }
    };
    submit_batches(&stream, &judge, input, ordinals, pick(&[1, 4, 8]), &check).await
}

/// Keeps the job as busy as a client with a long stream would.
pub async fn submit_for_ever(
    client: Arc<Client>,
    judge: Arc<Judge>,
    ordinals: Range<usize>,
) -> Result<(), ClientError> {
    tokio::spawn(client.clone().keep_job_waiting());
    let stream = client.stream(&judge.workload.inputs[0].declared.name).await?;
    let count = async |_, _| judge.count(BATCHES_OF_LOAD, 1);
    submit_batches(&stream, &judge, 0, ordinals.cycle(), 8, &count).await
}

/// Saves the whole stream, and has it acknowledged only after a `delay`. Like a client with a long compressed pipe, it
/// may not keep the batches until then.
pub async fn acknowledge_late(
    client: Arc<Client>,
    judge: Arc<Judge>,
    delay: Duration,
    keeps: bool,
) -> Result<(), ClientError> {
    let Input { declared, batches, .. } = &judge.workload.inputs[0];
    let (stream, to_save, mut saved) = (client.stream(&declared.name).await?, judge.now(), Vec::new());
    for (ordinal, batch) in (0..).zip(batches) {
        let batch = stream.save(ordinal, batch).await?;
        saved.push(if keeps { batch } else { batch.unkept() });
    }
    judge.count(LATE_BATCHES, saved.len());
    sleep(delay).await;
    let asked = Asked { to_save, to_bind: judge.now() };
    stream.acknowledge(&saved).await?;
    (0..saved.len()).for_each(|ordinal| judge.acknowledged(0, stream.source().id, ordinal, asked));
    Ok(())
}

pub async fn close(client: Arc<Client>, judge: Arc<Judge>, input: usize) -> Result<(), ClientError> {
    let Input { declared, batches, .. } = &judge.workload.inputs[input];
    let stream = client.stream(&declared.name).await?;
    judge.closing(input);
    stream.close(&batches.iter().map(Batch::digest).collect()).await
}

/// Saves so many batches at a time, and meanwhile acknowledges in groups those that are saved, as `thresh submit` does.
/// `on_acknowledged` is given each ordinal, with the times at which it was asked for.
async fn submit_batches<F: Future<Output = ()>>(
    stream: &Submission<'_>,
    judge: &Judge,
    input: usize,
    ordinals: impl IntoIterator<Item = usize>,
    in_flight: usize,
    on_acknowledged: impl Fn(usize, Asked) -> F,
) -> Result<(), ClientError> {
    let (batches, (sender, mut saved)) = (&judge.workload.inputs[input].batches, mpsc::unbounded_channel());
    let save = |ordinal: usize| async move {
        let began = judge.now();
        Ok((stream.save(ordinal as u64, &batches[ordinal]).await?, began))
    };
    let save_all = stream::iter(ordinals).map(save).buffer_unordered(in_flight).try_for_each(move |batch| {
        sender.send(batch).unwrap();
        std::future::ready(Ok(()))
    });
    let acknowledge = async {
        while let Some(mut group) = stream.gather(&mut saved).await {
            // These only restore a closed stream. No client is told that they are saved before it has closed that again.
            group.retain(|(batch, _)| !batch.is_in_doubt);
            // The batches of a closed stream are not bound, so the job is asked only once.
            let to_bind = stream.source().closed.is_none().then(|| judge.now());
            let asked = |to_save| Asked { to_save, to_bind: to_bind.unwrap_or(to_save) };
            stream.acknowledge(&Vec::from_iter(group.iter().map(|(batch, _)| batch).cloned())).await?;
            join_all(group.into_iter().map(|(batch, began)| on_acknowledged(batch.ordinal as usize, asked(began))))
                .await;
        }
        Ok(())
    };
    // The sender must be dropped once all is saved, for acknowledging to end.
    tokio::try_join!(biased; async { Box::pin(save_all).await }, acknowledge).map(drop)
}

/// Gives up a forgery as soon as the job could rightly take it for the first reads.
async fn unless_forgotten<T>(judge: &Judge, forgery: impl Future<Output = T>) -> Option<T> {
    let mut forgery = std::pin::pin!(forgery);
    let poll = |context: &mut Context| match judge.may_have_forgotten() {
        true => Poll::Ready(None),
        false => forgery.as_mut().poll(context).map(Some),
    };
    std::future::poll_fn(poll).await
}

/// Offers other reads for as long as the job runs, whatever befalls it. It tries to have them acknowledged under names that
/// have been, and to close the stream with them or before those. Like a client with the wrong file, whose later batches are
/// in flight when one is refused, it also saves them under later names, which must keep nothing out.
pub async fn forge(client: Arc<Client>, judge: Arc<Judge>) -> Result<(), ClientError> {
    let attempt = async |(input, ordinal): (usize, usize)| {
        let Input { declared, batches, .. } = &judge.workload.inputs[input];
        let (other, how) = (pick(batches), pick(&["submit", "submit", "save later", "close", "close before"]));
        // Even a closing that is refused shows that a client is there, and would keep the job waiting for other streams.
        if how.starts_with("close") && judge.now() > LAST_FORGED_CLOSING {
            return;
        }
        let ordinal = ordinal + if how == "save later" { fastrand::usize(1..8) } else { 0 };
        if batches.get(ordinal).is_some_and(|it| it.digest() == other.digest()) {
            return;
        }
        let forgery = async {
            let stream = client.stream(&declared.name).await?;
            let mut digests: BatchDigests = batches.iter().map(Batch::digest).collect();
            digests.insert(ordinal as u64, other.digest());
            match how {
                "submit" => stream.submit(ordinal as u64, &other).await,
                "save later" => stream.save(ordinal as u64, &other).await.map(drop),
                "close" => stream.close(&digests).await,
                _ => stream.close(&batches[..ordinal].iter().map(Batch::digest).collect()).await,
            }
        };
        match timeout(FORGERS_PATIENCE, unless_forgotten(&judge, forgery)).await.ok().flatten() {
            Some(Ok(())) if how == "save later" => judge.count("forgeries saved beside the true batch", 1),
            Some(Ok(())) => panic!("promise 1: other reads are taken ({how}) for batch {ordinal} of input {input}"),
            Some(Err(ClientError::Refused(reason))) => {
                let what = if how.starts_with("close") { "forged closings refused" } else { "forgeries refused" };
                judge.count(what, reason.contains(OTHER_READS).into());
            }
            _ => {}
        }
    };
    loop {
        join_all(judge.some_acknowledged(4).into_iter().map(&attempt)).await;
        sleep(millis(50..=500)).await;
    }
}

/// Looks up one k-mer so many `times`, in one request.
pub async fn query_in_bulk(client: Arc<Client>, judge: Arc<Judge>, times: usize) -> Result<(), ClientError> {
    let k = client.k().await?;
    let asked = vec![pick(&Workload::counts(&judge.workload, k)); times];
    let answers =
        with_width!(k, W => client.counts(&vec![Kmer::<W>::from_letters(&asked[0].0).unwrap(); times]).await?);
    judge.looked_up(&asked, &answers);
    Ok(())
}

/// Two seconds after it has found the job, looks up many k-mers of every owner, and far more of one.
pub async fn query_unevenly(client: Arc<Client>, judge: Arc<Judge>) -> Result<(), ClientError> {
    let k = client.k().await?;
    let counts = Workload::counts(&judge.workload, k);
    let asked = Vec::from_iter((0..1000).map(|_| pick(&counts)).chain(vec![pick(&counts); 10_000]));
    sleep(Duration::from_secs(2)).await;
    let answers = with_width!(k, W => {
        let kmers: Vec<_> = asked.iter().map(|(letters, _)| Kmer::<W>::from_letters(letters).unwrap()).collect();
        client.counts(&kmers).await?
    });
    judge.looked_up(&asked, &answers);
    Ok(())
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
            tracing::info!("the stop is acknowledged");
        }
        sleep(Duration::from_millis(20) + millis(0..=500)).await;
    }
}
