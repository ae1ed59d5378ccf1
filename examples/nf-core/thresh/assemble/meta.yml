name: thresh_assemble
description: Assemble short reads into contigs
keywords:
  - assembly
  - de novo
  - short reads
  - polyploid
tools:
  - thresh:
      description: A fault-tolerant distributed assembler of short reads, for large polyploid genomes
      licence: ["MIT"]
      identifier: ""
input:
  - - meta:
        type: map
        description: The sample's map, such as `[ id:'sample1', single_end:false ]`
    - reads:
        type: file
        description: The two files of paired reads, or the files of single reads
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
