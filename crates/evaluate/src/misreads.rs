//! Looks up the neighbours of the very deep k-mers of the reads, and finds those that are [misread](MisreadSearch).

use thresh_assembly::{Context, CountedReads};
use thresh_dna::Kmer;
use thresh_exchange::Result;
use thresh_graph::shuffle::{self, BucketLayout, Inbox, Record};
use thresh_rules::MisreadSearch;

use crate::compare::Routes;

/// A k-mer and its count in the reads.
pub(crate) type Counted<const W: usize> = (Kmer<W>, u64);

/// Gives each misread k-mer as a [`Counted`] in its own bucket of the `routes`, once for each deep k-mer that it may be of.
pub(crate) fn find<const W: usize>(
    context: &Context,
    table: &CountedReads,
    routes: &Routes,
    search: MisreadSearch,
) -> Result<Inbox> {
    let (team, shards) = (context.team, Vec::from_iter(table.shards.values()));
    let bucket_of = |kmer: Kmer<W>| routes.bucket_of(table.plan.locate_kmer(kmer));
    let own_buckets = shards.len() * routes.buckets_per_shard;
    context.progress.expect(shards.len() + own_buckets);
    let (_, asked) = shuffle::all_to_all(team, routes.layout, shards.clone(), |shard, outbox| {
        let mut deep = Vec::new();
        shard.solids::<W>(search.least_count, |solids| {
            deep.extend(solids.iter().filter(|it| it.owned).map(|it| (it.kmer, it.count)));
            Ok(())
        })?;
        for deep in deep {
            search.neighbours(deep.0).try_for_each(|it| outbox.send(bucket_of(it), &(it, deep)))?;
        }
        context.progress.advance();
        Ok(())
    })?;

    let layout = BucketLayout::for_words(team, search.lookups * 2 * (W as u64 + 1));
    let (_, answers) = shuffle::all_to_all(team, layout, (0..own_buckets).collect(), |bucket, outbox| {
        asked.buckets().drain(bucket, |words| {
            let asked = Vec::from_iter(<(Kmer<W>, Counted<W>)>::read_all(words));
            let queries = Vec::from_iter(asked.iter().map(|&(kmer, _)| (table.plan.locate_kmer(kmer), kmer)));
            let mut counts = Vec::new();
            shards[bucket / routes.buckets_per_shard].lookup(&queries, &mut counts)?;
            let mut found = asked.into_iter().zip(counts).filter(|&(_, count)| count > 0);
            found.try_for_each(|((kmer, deep), count)| outbox.send_by_hash(deep.0.digest(), &(deep, (kmer, count))))
        })?;
        context.progress.advance();
        Ok(())
    })?;

    let (_, misread) = shuffle::all_to_all(team, routes.layout, answers.indices(), |bucket, outbox| {
        let mut found: Vec<(Counted<W>, Counted<W>)> = answers.take(bucket)?.records().collect();
        found.sort_unstable_by_key(|it| it.0);
        found.chunk_by(|a, b| a.0 == b.0).try_for_each(|of_one| {
            let ((_, count), neighbours) = (of_one[0].0, || of_one.iter().map(|it| it.1));
            let most = search.most_misread(count, neighbours().map(|it| it.1));
            neighbours().filter(|it| it.1 <= most).try_for_each(|it| outbox.send(bucket_of(it.0), &it))
        })
    })?;
    Ok(misread)
}
