process THRESH_ASSEMBLE {
    tag "${meta.id}"
    label 'process_high'

    conda "${moduleDir}/environment.yml"
    // This is the image that packaging/Containerfile builds. Name the BioContainer instead, once there is one.
    container 'thresh:0.1.0'

    input:
    // Each file gets a folder of its own, since those of two runs may have one name.
    tuple val(meta), path(reads, stageAs: 'input*/*')

    output:
    tuple val(meta), path("*.contigs.fa.gz"), emit: contigs
    tuple val(meta), path("*.contigs.tsv"), emit: table, optional: true
    tuple val(meta), path("*.alternates.fa.gz"), emit: alternates, optional: true
    tuple val(meta), path("*.scaffolds.fa.gz"), emit: scaffolds, optional: true
    tuple val(meta), path("*.scaffolds.agp"), emit: agp, optional: true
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
    // It stands between single quotes, so that the shell takes any name for text.
    def prefix = "${task.ext.prefix ?: meta.id}".replace("'", "'\\''")
    def memory = task.memory ? "--memory ${task.memory.toBytes()}" : ''
    def single = meta.single_end ? '--single' : ''
    // The reports call the sample by the name of its job.
    """
    set -- ${reads}
    inputs=(${single} "\$@")
    if [ -z "${single}" ]; then
        if [ \$((\$# % 2)) = 1 ]; then
            echo '${prefix}' "has \$# files; give the two of each lane in turn, or set single_end" >&2
            exit 1
        fi
        inputs=()
        while [ \$# -gt 0 ]; do
            inputs+=(-1 "\$1" -2 "\$2")
            shift 2
        done
    fi

    thresh assemble \\
        ${args} \\
        --job-name='${prefix}' \\
        --threads ${task.cpus} \\
        ${memory} \\
        -o out/'${prefix}' \\
        "\${inputs[@]}"

    for file in out/'${prefix}'/*; do
        name=./'${prefix}'.\$(basename "\$file")
        case \$file in
            *.fa) gzip -n -c "\$file" > "\$name.gz" ;;
            *.gfa) gzip -n -c "\$file" > '${prefix}'.gfa.gz ;;
            *.tsv | *.agp | *.html | */run.json | *_mqc.json) cp "\$file" "\$name" ;;
        esac
    done
    rm -r out
    """

    stub:
    // It stands between single quotes, so that the shell takes any name for text.
    def prefix = "${task.ext.prefix ?: meta.id}".replace("'", "'\\''")
    """
    echo '' | gzip > '${prefix}'.contigs.fa.gz
    echo '' | gzip > '${prefix}'.alternates.fa.gz
    echo '' | gzip > '${prefix}'.scaffolds.fa.gz
    touch -- '${prefix}'.contigs.tsv '${prefix}'.scaffolds.agp
    touch -- '${prefix}'.spectrum.tsv '${prefix}'.report.html '${prefix}'.run.json '${prefix}'.thresh_mqc.json
    """
}
