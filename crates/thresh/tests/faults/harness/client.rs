//! Clients in the test's own process, which know exactly what was and was not acknowledged.

use std::ops::Range;
use std::time::Duration;

use thresh_cluster::{BatchDigests, Client, ClientError};
use thresh_dna::Kmer;
use thresh_reads::Batch;
use tokio::runtime::Handle;

use super::{Job, PATIENCE, SAMPLE, STREAM};

/// The time to wait for a request that must not be answered. A client makes many attempts in this time.
const BRIEFLY: Duration = Duration::from_secs(2);

/// A client of the job's stream.
pub struct Stream {
    patient: Client,
    hasty: Client,
    runtime: Handle,
}

impl Job {
    /// A client whose connections to all other nodes are refused.
    pub fn stream_reaching(&self, nodes: &[usize]) -> Stream {
        let address = |node| if nodes.contains(&node) { self.peers()[node].clone() } else { "127.0.0.1:1".to_owned() };
        let peers: Vec<String> = self.all().map(address).collect();
        let [patient, hasty] = [PATIENCE, BRIEFLY]
            .map(|timeout| Client::new(self.endpoint.clone(), Some(self.setup.name), &peers, timeout));
        Stream { patient, hasty, runtime: self.runtime.handle().clone() }
    }

    pub fn stream(&self) -> Stream {
        Stream { patient: self.client(PATIENCE), hasty: self.client(BRIEFLY), runtime: self.runtime.handle().clone() }
    }

    /// Gives a function that looks up the k-mers, and retries until it has an answer, as any client does.
    pub fn counts(&self, kmers: &[Kmer<1>]) -> impl FnOnce() -> Vec<u64> + Send + use<> {
        let (client, runtime, kmers) = (self.client(PATIENCE), self.runtime.handle().clone(), kmers.to_vec());
        move || runtime.block_on(client.counts(&kmers)).unwrap()
    }

    pub fn answers_lookups(&self) -> bool {
        self.runtime.block_on(self.client(BRIEFLY).k()).is_ok()
    }

    /// The same, but it does not wait on while the job advances. A node that is held for so long may be left out as sick.
    pub fn answers_lookups_at_once(&self) -> bool {
        let client = self.client(BRIEFLY);
        self.runtime.block_on(async { matches!(tokio::time::timeout(BRIEFLY, client.k()).await, Ok(Ok(_))) })
    }

    pub fn stop(&self) {
        self.runtime.block_on(self.client(PATIENCE).stop()).unwrap();
    }

    /// Gives a function that stops the job. Its client is given 2,000 more peers, all with the address of `outsider`.
    pub fn stop_among_many(&self, outsider: usize) -> impl FnOnce() + Send + use<> {
        let peers = [self.peers(), &vec![self.peers()[outsider].clone(); 2000]].concat();
        let (client, runtime) = (
            Client::new(self.endpoint.clone(), Some(self.setup.name), &peers, PATIENCE),
            self.runtime.handle().clone(),
        );
        move || runtime.block_on(client.stop()).unwrap()
    }

    pub fn block_on<T>(&self, request: impl Future<Output = T>) -> T {
        self.runtime.block_on(request)
    }

    pub fn client(&self, patience: Duration) -> Client {
        Client::new(self.endpoint.clone(), Some(self.setup.name), self.peers(), patience)
    }
}

impl Stream {
    /// Gives the ordinals of the batches in the first and the second half of the stream.
    pub fn halves() -> [Range<usize>; 2] {
        let all = SAMPLE.batches.len();
        [0..all / 2, all / 2..all]
    }

    /// Submits these batches, and returns once each has been acknowledged.
    #[track_caller]
    pub fn save(&self, ordinals: impl IntoIterator<Item = usize>) {
        for ordinal in ordinals {
            self.submit(ordinal, &SAMPLE.batches[ordinal]).unwrap();
        }
    }

    pub fn submit(&self, ordinal: usize, batch: &Batch) -> Result<(), ClientError> {
        self.runtime.block_on(submit(&self.patient, ordinal, batch))
    }

    /// Submits a batch, and gives the answer if one comes soon. Otherwise the request is dropped.
    pub fn submit_and_abandon(&self, ordinal: usize, batch: &Batch) -> Option<Result<(), ClientError>> {
        self.runtime.block_on(async { tokio::time::timeout(BRIEFLY, submit(&self.patient, ordinal, batch)).await.ok() })
    }

    /// Submits these batches all at once, for a short time, and gives the ordinals of those that were acknowledged.
    pub fn try_to_save(&self, ordinals: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let attempt = async |ordinal: usize| match submit(&self.hasty, ordinal, &SAMPLE.batches[ordinal]).await {
            Ok(()) => Some(ordinal),
            Err(ClientError::Unanswered(..)) => None,
            Err(refusal) => panic!("{refusal}"),
        };
        let attempts = futures_util::future::join_all(ordinals.into_iter().map(attempt));
        self.runtime.block_on(attempts).into_iter().flatten().collect()
    }

    /// Gives the checksum of a stream that consists of the first `batches` batches.
    pub fn digests(batches: usize) -> BatchDigests {
        SAMPLE.batches[..batches].iter().map(Batch::digest).collect()
    }

    /// Closes the stream, claiming that it consists of its first `batches` batches.
    pub fn close_after(&self, batches: usize) -> Result<(), ClientError> {
        self.close_with(&Self::digests(batches))
    }

    /// Tries that for a short time, and gives whether it was acknowledged.
    pub fn try_to_close_after(&self, batches: usize) -> bool {
        self.runtime.block_on(async { self.hasty.stream(STREAM).await?.close(&Self::digests(batches)).await }).is_ok()
    }

    pub fn close_with(&self, digests: &BatchDigests) -> Result<(), ClientError> {
        self.runtime.block_on(async { self.patient.stream(STREAM).await?.close(digests).await })
    }

    #[track_caller]
    pub fn close(&self) {
        self.close_after(SAMPLE.batches.len()).unwrap();
    }

    /// Saves the second half, and closes the stream. The first half is not sent again.
    #[track_caller]
    pub fn finish(&self) {
        let [_, second] = Self::halves();
        self.save(second);
        self.close();
    }
}

#[track_caller]
pub fn assert_refused(answer: Result<(), ClientError>, words: &str) {
    assert!(matches!(&answer, Err(ClientError::Refused(reason)) if reason.contains(words)), "{answer:?}");
}

async fn submit(client: &Client, ordinal: usize, batch: &Batch) -> Result<(), ClientError> {
    client.stream(STREAM).await?.submit(ordinal as u64, batch).await
}

impl Job {
    /// Gives a client that has had the first half of the stream acknowledged.
    #[track_caller]
    pub fn half_saved(&self) -> Stream {
        let (stream, [first, _]) = (self.stream(), Stream::halves());
        stream.save(first);
        stream
    }
}
