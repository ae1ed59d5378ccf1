# Rival pieces make more HiFi reads join less (open)

**Found by.** An independent tester of the fixes to joins and guards, a model.

**How it showed.** Single reads of `wheat` with 25x HiFi gave 235 contigs with an NG50 of 19 kb, and 4% of the genome was missing. `4d8eec97` gives 30 and 100 kb.

**Cause.** By reading, one stray read lets `Exit::has_rival_in` set aside all short pieces before it, and no end sees past 16 of them. That came with `798f8b6a`.

**What was tried.** Nothing.

**Test.** [The script](../../tests/known/sequence/rival-pieces-make-more-hifi-reads-join-less.sh) is expected to fail.
