# `--force` was refused under `--peers` if the job had a relative

**Found by.** An independent tester of the operator's tools, a model. A tester of the connectors found the refused replacement.

**How it showed.** So was a blank replacement in a serving job with a relative and a shared OUT.

**Cause.** Peers could not tell a result of their FASTA files from one of earlier files at those paths.

**Fix.** The digest that a receipt has of its reads now covers the genomes, and the refusal is gone.

**Test.** `peers_refuse_a_wrong_path_at_once_and_replace_a_result_of_another_relative_on_every_host`.

**Cost.** None.
