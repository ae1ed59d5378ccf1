{% set version = "0.1.0" %}

package:
  name: thresh
  version: {{ version }}

# This builds the checkout: `conda build -c conda-forge packaging/bioconda`. Before submitting it to Bioconda, replace
# `path` by the `url` and `sha256` of a released source archive, and add the project's `home` under `about`.
source:
  path: ../..

build:
  number: 0
  skip: true  # [not linux]
  script:
    - cargo-bundle-licenses --format yaml --output THIRDPARTY.yml
    - CARGO_PROFILE_RELEASE_DEBUG=false CARGO_PROFILE_RELEASE_STRIP=symbols cargo install --locked --no-track --root "$PREFIX" --path crates/thresh
  run_exports:
    - {{ pin_subpackage("thresh", max_pin="x.x") }}

requirements:
  build:
    - {{ compiler("c") }}
    - {{ compiler("rust") }}
    - {{ stdlib("c") }}
    - rust >=1.95
    - cargo-bundle-licenses

test:
  commands:
    - thresh simulate --genome-size 100k -o reads
    - thresh assemble --threads 2 -o out -1 reads/L1_R1.fq -2 reads/L1_R2.fq
    - thresh score reads/genome.fa out/contigs.fa

about:
  summary: A fault-tolerant distributed assembler of HiFi or short reads, for large polyploid genomes
  license: MIT
  license_family: MIT
  license_file:
    - LICENSE
    - THIRDPARTY.yml
