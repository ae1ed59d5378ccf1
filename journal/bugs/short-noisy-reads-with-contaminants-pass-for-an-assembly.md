# Noisy reads of a few kilobases with contaminants pass for an assembly (open)

**Found by.** The developer of the panels, a model.

**How it showed.** It follows from the rule, and a script then showed it. Reads of 3 kb at 30x with 1% errors, a tenth of them of thin contaminants, were counted with `--min-count 1`. The matrix had 1,191,803 k-mers for a genome of 100 kb.

**Cause.** Sequences under 4.5 kb count as an assembly if a 20th of their windows have no deep k-mer. The rule of `4d8eec97` failed on other samples instead.

**What was tried.** [Rules on the spectrum, and on the windows](../thresholds-of-assemblies.md). The one that mends longer reads failed 5 of 24 assemblies in contigs of 2 kb, so it is not applied to short sequences.

**Test.** [The script](../../tests/known/panels/short-noisy-reads-with-contaminants-pass-for-an-assembly.sh) is expected to fail.
