process THRESH_ASSEMBLE {
    tag "${meta.id}"
    label 'process_high'

    conda "${moduleDir}/environment.yml"
    // This is the image that packaging/Containerfile builds. Name the BioContainer instead, once there is one.
    container 'thresh:0.1.0'

    input:
    tuple val(meta), path(reads)

    output:
    tuple val(meta), path("*.contigs.fa.gz"), emit: contigs
    tuple val(meta), path("*.gfa.gz"), emit: gfa, optional: true
    tuple val(meta), path("*.spectrum.tsv"), emit: spectrum
    tuple val(meta), path("*.report.html"), emit: report
    tuple val(meta), path("*.run.json"), emit: json
    tuple val(meta), path("*_mqc.json"), emit: multiqc
    tuple val("${task.process}"), val('thresh'), eval("thresh --version | cut -d ' ' -f 2"), topic: versions, emit: versions_thresh

    when:
    task.ext.when == null || task.ext.when

    script:
    def args = task.ext.args ?: ''
    def prefix = task.ext.prefix ?: "${meta.id}"
    def memory = task.memory ? "--memory ${task.memory.toBytes()}" : ''
    if (!meta.single_end && reads.size() != 2) {
        error("${meta.id} must have two files of mates; join its lanes first")
    }
    def inputs = meta.single_end ? "--single ${reads}" : "-1 ${reads[0]} -2 ${reads[1]}"
    // The reports call the sample by the name of its output folder.
    """
    thresh assemble \\
        ${args} \\
        --job-name ${prefix} \\
        --threads ${task.cpus} \\
        ${memory} \\
        -o out/${prefix} \\
        ${inputs}

    gzip -n -c out/${prefix}/contigs.fa > ${prefix}.contigs.fa.gz
    if [ -f out/${prefix}/graph.gfa ]; then
        gzip -n -c out/${prefix}/graph.gfa > ${prefix}.gfa.gz
    fi
    mv out/${prefix}/spectrum.tsv ${prefix}.spectrum.tsv
    mv out/${prefix}/report.html ${prefix}.report.html
    mv out/${prefix}/run.json ${prefix}.run.json
    mv out/${prefix}/thresh_mqc.json ${prefix}.thresh_mqc.json
    """

    stub:
    def prefix = task.ext.prefix ?: "${meta.id}"
    """
    echo '' | gzip > ${prefix}.contigs.fa.gz
    touch ${prefix}.spectrum.tsv ${prefix}.report.html ${prefix}.run.json ${prefix}.thresh_mqc.json
    """
}
