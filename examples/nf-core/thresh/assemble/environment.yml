channels:
  - conda-forge
  - bioconda
dependencies:
  - bioconda::thresh=0.1.0
