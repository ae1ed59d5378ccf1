# Snakemake takes these options unless the command line says otherwise.

# A job that Slurm has ended does not stop the others.
keep-going: true
# thresh resumes a job that was interrupted.
rerun-incomplete: true
