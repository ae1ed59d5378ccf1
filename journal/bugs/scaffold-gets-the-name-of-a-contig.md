# A scaffold gets the name of a contig, or of a comment

**Found by.** A review of the design, and an audit. Both were by a model.

**How it showed.** The AGP said that `ctg1` is made of `ctg1` and `ctg2`. The lines of a chromosome named `#1` read as comments. A contig named `=cmd` stood so in `doubts.tsv`.

**Cause.** Clashes were guessed from `--prefix`, and names were not looked at.

**Fix.** The names of all contigs are compared with those that the scaffolds would get, in `names.rs`. `doubts.tsv` puts a quote before a name that a spreadsheet would run.

**Test.** `no_scaffold_has_the_name_of_a_contig_or_of_a_comment_and_names_stay_text`.

**Cost.** One more reduction.
