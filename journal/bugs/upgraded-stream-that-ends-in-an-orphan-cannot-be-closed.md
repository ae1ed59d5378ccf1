# An upgraded stream that ends in an orphan could not be closed

**Found by.** An independent tester of operations, a model. No release had it.

**How it showed.** `4d8eec97` had acknowledged an interleaved stream whose last read is its only orphan. After the upgrade, `submit` refused that file as cut, and the job refused every remedy as other reads.

**Cause.** The new refusal also held for streams that were bound by the old rules.

**Fix.** A job's manifest names the rules by which it reads streams. A new job now names the third, and only those refuse such an end, or index reads as mates.

**Test.** `a_stream_that_an_earlier_release_has_begun_is_not_refused_by_later_rules`.

**Cost.** A manifest has a value that `4d8eec97` does not know.
