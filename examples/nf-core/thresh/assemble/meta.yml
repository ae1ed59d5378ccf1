name: thresh_assemble
description: Assemble short reads into contigs
keywords:
  - assembly
  - de novo
  - short reads
  - polyploid
tools:
  - thresh:
      description: A fault-tolerant distributed assembler of HiFi or short reads, for large polyploid genomes
      licence: ["MIT"]
      identifier: ""
input:
  - - meta:
        type: map
        description: The sample's map, such as `[ id:'sample1', single_end:false ]`
    - reads:
        type: file
        description: The first and the second file of each lane in turn, or the files of single reads
        pattern: "*.{fq,fastq,fa,fasta}{,.gz,.zst}"
output:
  contigs:
    - - meta:
          type: map
          description: The sample's map, as it was given
      - "*.contigs.fa.gz":
          type: file
          description: The contigs
          pattern: "*.contigs.fa.gz"
  table:
    - - meta:
          type: map
          description: The sample's map, as it was given
      - "*.contigs.tsv":
          type: file
          description: Each contig's length, depth, GC content and flags, unless ext.args has --unitigs
          pattern: "*.contigs.tsv"
  alternates:
    - - meta:
          type: map
          description: The sample's map, as it was given
      - "*.alternates.fa.gz":
          type: file
          description: The other haplotype and all else that was set aside, unless ext.args has --unitigs
          pattern: "*.alternates.fa.gz"
  scaffolds:
    - - meta:
          type: map
          description: The sample's map, as it was given
      - "*.scaffolds.fa.gz":
          type: file
          description: The scaffolds, if pairs were used
          pattern: "*.scaffolds.fa.gz"
  agp:
    - - meta:
          type: map
          description: The sample's map, as it was given
      - "*.scaffolds.agp":
          type: file
          description: The place of each contig in the scaffolds
          pattern: "*.scaffolds.agp"
  gfa:
    - - meta:
          type: map
          description: The sample's map, as it was given
      - "*.gfa.gz":
          type: file
          description: The assembly graph, if ext.args has --gfa
          pattern: "*.gfa.gz"
  spectrum:
    - - meta:
          type: map
          description: The sample's map, as it was given
      - "*.spectrum.tsv":
          type: file
          description: The k-mer spectrum
          pattern: "*.spectrum.tsv"
  report:
    - - meta:
          type: map
          description: The sample's map, as it was given
      - "*.report.html":
          type: file
          description: The report on the assembly
          pattern: "*.report.html"
  json:
    - - meta:
          type: map
          description: The sample's map, as it was given
      - "*.run.json":
          type: file
          description: The figures of the assembly and of the run
          pattern: "*.run.json"
  multiqc:
    - - meta:
          type: map
          description: The sample's map, as it was given
      - "*_mqc.json":
          type: file
          description: Custom content for MultiQC
          pattern: "*_mqc.json"
  versions_thresh:
    - - ${task.process}:
          type: string
          description: The name of the process
      - thresh:
          type: string
          description: The name of the tool
      - "thresh --version | cut -d ' ' -f 2":
          type: eval
          description: The version of the tool
topics:
  versions:
    - - ${task.process}:
          type: string
          description: The name of the process
      - thresh:
          type: string
          description: The name of the tool
      - "thresh --version | cut -d ' ' -f 2":
          type: eval
          description: The version of the tool
