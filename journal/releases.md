# Releases, and exit codes for pipelines

## One executable for old systems

A release build was 135 to 160 MB, most of it debug information, and needed the glibc of the machine that built it.
Clusters often run older systems, and their users have neither Rust nor root.

`scripts/release` has maturin build with Zig as the C compiler and linker, against glibc 2.17. I chose that over a
static musl build, which I did not measure, because a static executable cannot use the name services by which some
clusters resolve their hosts. The tarball takes its executable out of the wheel, so there is one build to test.

| Build | Size, MB | Newest glibc symbol | CPU seconds, median (range) of five |
|---|---|---|---|
| `cargo build --release` | 159 | The builder's | 9.51 (8.98 to 10.01) |
| `scripts/release` | 21.8, and 8.2 as a tarball | 2.17 | 9.35 (9.18 to 9.47) |

The runs alternated, on a busy machine. Each was the default assembly of 10 Mb of `wheat` from gzip with six threads,
and all gave the same contigs.

## A build from anywhere

The allocator needs a flag of the C compiler ([memory.md](memory.md)). It was set in `.cargo/config.toml`, which Cargo
ignores under `--manifest-path` or `cargo install --git`, so such a build silently used more memory. A build script
could have refused those builds. Instead it now compiles the allocator itself, and the configuration file is gone. A
copy of the sources, built from another folder by GCC and from inside by Zig, gave the same build id both times, and the
build from outside had the flag.

## Exit codes

Every failure used to exit with 1. A job already told `BadInput` from `Failed`, but only to decide whether to keep its
state. Malformed reads in a job with a stream were `Failed`, and so were a changed file and `thresh stop`. Mapping that
to "try again" would have had pipelines repeat hopeless jobs. So a third outcome, `Refused`, keeps the state and exits
with 1, and `Failed` exits with 75, which is `EX_TEMPFAIL`. Any other error is permanent unless it is known not to be.
Each fault test that expects a failure names one of the two codes.

Snakemake's `retries` cannot look at an exit code, so the example loops in its shell command. Its test found
that a log on a full disk made thresh panic, and so exit with 101. Such a log is now ignored.

## What was tried

| What | How far |
|---|---|
| The tarball and the wheel | `scripts/test-release` installs each and assembles in an empty environment. The executable also ran as `nobody`, in a root folder that held only glibc. |
| glibc 2.17 itself, and its old kernels | **Not run.** Only the versions of the symbols were checked. The release workflow has a step for that glibc. |
| The Snakemake example | `scripts/test-snakemake` runs it in CI, with a full disk and with a truncated file. |
| The Bioconda recipe | **Not built,** for want of Conda. It renders, and its test commands pass. It lacks the address of a release. |
| The container file | **Not built,** for want of a container engine. It passes hadolint. |
| The release workflow | **Not run.** It passes actionlint. |
| The nf-core module | **Not run** under Nextflow, and not linted. Its shell script was run by hand. |
| ARM | **Not built.** |
