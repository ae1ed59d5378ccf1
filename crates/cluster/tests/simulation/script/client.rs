//! What a script can have the job's client do.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use thresh_cluster::{Client, ClientError};

use super::{Script, seconds};
use crate::clients;
use crate::network::{Port, Trouble};

impl Script {
    pub fn batches(&self) -> usize {
        self.judge().workload.inputs[0].batches.len()
    }

    pub fn reach(&mut self) -> Result<(), String> {
        let port = self.nodes().end;
        self.cluster.start_client(port, |client, _| async move { client.reach().await });
        self.await_exit(port)
    }

    pub fn ask_for_status(&mut self) -> Result<(), String> {
        self.ask_at(&self.others(&[]), |client| async move { client.status().await.map(drop) })
    }

    pub fn save_half(&mut self) {
        self.save_until(self.batches() / 2);
    }

    pub fn save_rest(&mut self) {
        self.save_until(self.batches());
    }

    fn save_until(&mut self, end: usize) {
        let ordinals = std::mem::replace(&mut self.saved, end)..end;
        self.save(ordinals).unwrap();
    }

    /// Submits these batches, whether or not they have been acknowledged before.
    pub fn save(&mut self, ordinals: Range<usize>) -> Result<(), String> {
        let port = self.start_to_save(ordinals);
        self.await_exit(port)
    }

    pub fn start_to_save(&mut self, ordinals: Range<usize>) -> Port {
        let port = self.nodes().end;
        self.cluster.start_client(port, |client, judge| clients::submit_range(client, judge, 0, ordinals));
        port
    }

    /// Starts a client that has one batch after the other acknowledged.
    pub fn start_to_save_slowly(&mut self) -> Port {
        let port = self.nodes().end;
        self.cluster.start_client(port, |client, judge| async move {
            for ordinal in 0..judge.workload.inputs[0].batches.len() {
                clients::submit_range(client.clone(), judge.clone(), 0, [ordinal]).await?;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Ok(())
        });
        port
    }

    /// Starts a client that saves the whole stream, and returns when this `delay` is left until it asks to have that acknowledged.
    pub fn save_unacknowledged(&mut self, delay: Duration) -> Port {
        self.save_before_acknowledging(delay, true)
    }

    /// The same for a client that cannot save them again.
    pub fn save_unkept(&mut self, delay: Duration) -> Port {
        self.save_before_acknowledging(delay, false)
    }

    fn save_before_acknowledging(&mut self, delay: Duration, keeps: bool) -> Port {
        let port = self.nodes().end;
        self.cluster.start_client(port, move |client, judge| clients::acknowledge_late(client, judge, delay, keeps));
        self.wait_until("the batches are saved", |job| job.judge().tally().contains_key(clients::LATE_BATCHES));
        self.saved = self.batches();
        port
    }

    /// Saves any batch as the first of the stream, and does not have it acknowledged.
    pub fn save_as_first(&mut self, batch: thresh_reads::Batch) -> Result<(), String> {
        let port = self.nodes().end;
        self.cluster.start_client(port, |client, judge| async move {
            client.stream(&judge.workload.inputs[0].declared.name).await?.save(0, &batch).await.map(drop)
        });
        self.await_exit(port)
    }

    /// Has the client send the batches that are saved over and over.
    pub fn load(&mut self) {
        let (port, saved) = (self.nodes().end, self.saved);
        self.cluster.start_client(port, |client, judge| clients::submit_for_ever(client, judge, 0..saved));
    }

    /// Gives the time in which the load gets so many more batches acknowledged.
    pub fn time_for_batches(&mut self, count: u64) -> Duration {
        let acknowledged = |job: &Self| job.judge().tally().get(clients::BATCHES_OF_LOAD).copied().unwrap_or(0);
        let goal = acknowledged(self) + count;
        self.wait_until("the batches are acknowledged", |job| acknowledged(job) >= goal)
    }

    pub fn end_load(&mut self) {
        self.cluster.kill(self.nodes().end);
    }

    /// The same, if the job may have had no leader for longer than the client waits. Its exit must not be taken for the next one's.
    pub fn end_load_that_may_have_given_up(&mut self) {
        self.cluster.kill(self.nodes().end);
        let exit = self.exits.remove(&self.nodes().end);
        assert!(exit.as_ref().is_none_or(|it| it.as_ref().is_err_and(|why| why.starts_with("no answer"))), "{exit:?}");
    }

    pub fn try_to_close(&mut self) -> Result<(), String> {
        let port = self.nodes().end;
        self.cluster.start_client(port, |client, judge| clients::close(client, judge, 0));
        self.await_exit(port).inspect(|()| self.is_closed = true)
    }

    /// Runs a client that reaches only these nodes, and asks the job to end.
    pub fn stop_at(&mut self, nodes: &[Port]) -> Result<(), String> {
        self.ask_at(nodes, |client| async move { client.stop().await })
    }

    /// Starts a client that finds the stream at once, and says after this `delay` that its pipe has brought the same reads.
    pub fn start_to_compare_pipe(&mut self, delay: Duration) -> Port {
        let port = self.nodes().end;
        self.cluster.start_client(port, move |client, judge| async move {
            let stream = client.stream(&judge.workload.inputs[0].declared.name).await?;
            tokio::time::sleep(delay).await;
            stream.report_comparison(true).await
        });
        port
    }

    /// Has a client compare its pipe now, which is taken to be in the process of each node that starts later.
    pub fn compare_pipe_beside_nodes(&mut self) {
        let port = self.nodes().end;
        self.cluster.start_client(port, move |client, judge| async move {
            judge.workload.pipe_checksums.set(client.pipe_checksums.clone()).unwrap();
            client.stream(&judge.workload.inputs[0].declared.name).await?.report_comparison(true).await
        });
        self.await_exit(port).unwrap();
    }

    pub fn start_to_stop(&mut self) -> Port {
        let port = self.nodes().end;
        self.cluster.start_client(port, |client, _| async move { client.stop().await });
        port
    }

    pub fn start_lookup(&mut self, kmers: usize) -> Port {
        let port = self.nodes().end;
        self.cluster.start_client(port, move |client, judge| clients::query_in_bulk(client, judge, kmers));
        port
    }

    pub fn start_uneven_lookup(&mut self) -> Port {
        let port = self.nodes().end;
        self.cluster.start_client(port, clients::query_unevenly);
        port
    }

    pub fn answers_lookups_at(&mut self, nodes: &[Port]) -> bool {
        let ask = |client: Arc<Client>| async move {
            tokio::time::timeout(seconds(20), client.k())
                .await
                .unwrap_or(Err(ClientError::Unanswered(20, String::new())))
                .map(drop)
        };
        self.ask_at(nodes, ask).is_ok()
    }

    fn ask_at<F>(&mut self, nodes: &[Port], ask: impl FnOnce(Arc<Client>) -> F + Send + 'static) -> Result<(), String>
    where
        F: Future<Output = Result<(), ClientError>> + Send + 'static,
    {
        let (port, others) = (self.nodes().end, self.others(nodes));
        self.network().troubles.insert(usize::MAX, Trouble::Firewall(vec![port], others));
        self.cluster.start_client(port, |client, _| ask(client));
        let exit = self.await_exit(port);
        self.network().troubles.remove(&usize::MAX);
        exit
    }

    /// Starts a client that finds the stream at once, and after this `delay` tries to close it with its first batch alone.
    pub fn start_to_cut_stream_short(&mut self, delay: Duration) -> Port {
        let port = self.nodes().end;
        self.cluster.start_client(port, |client, judge| async move {
            let input = &judge.workload.inputs[0];
            let stream = client.stream(&input.declared.name).await?;
            tokio::time::sleep(delay).await;
            stream.close(&input.batches[..1].iter().map(thresh_reads::Batch::digest).collect()).await
        });
        port
    }

    /// Starts a client that offers other reads as the first batch, again and again. It exits only if they are acknowledged.
    pub fn start_to_forge(&mut self) {
        self.cluster.start_client(self.nodes().end, |client, judge| async move {
            let input = &judge.workload.inputs[0];
            let stream = client.stream(&input.declared.name).await?;
            while stream.submit(0, &input.batches[1]).await.is_err() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Ok(())
        });
    }

    /// Starts a client whose last batch is not the stream's, and returns just before it asks to have all acknowledged.
    pub fn save_other_ending(&mut self) -> Port {
        let port = self.nodes().end;
        self.cluster.start_client(port, |client, judge| async move {
            let input = &judge.workload.inputs[0];
            let (stream, mut saved) = (client.stream(&input.declared.name).await?, Vec::new());
            let (_, same) = input.batches.split_last().unwrap();
            for (ordinal, batch) in (0..).zip(same.iter().chain(&same[..1])) {
                saved.push(stream.save(ordinal, batch).await?);
            }
            judge.count(clients::LATE_BATCHES, saved.len());
            tokio::time::sleep(Duration::from_millis(100)).await;
            stream.acknowledge(&saved).await
        });
        let has_saved = |job: &Self| job.judge().tally().contains_key(clients::LATE_BATCHES) || !job.is_running(port);
        self.wait_until("the batches are saved or refused", has_saved);
        port
    }

    pub fn close(&mut self) {
        self.try_to_close().unwrap();
    }

    /// For a script whose closing has had its effect, though the client has failed.
    pub fn take_for_closed(self) -> Self {
        Self { is_closed: true, ..self }
    }
}
