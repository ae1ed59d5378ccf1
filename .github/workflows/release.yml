# For a tag such as v0.1.0, this tests and builds the tarball and the wheel, and attaches them to a draft release. A
# person then publishes the draft, and uploads the wheel to PyPI.
name: release

on:
  push:
    tags: ["v*"]

permissions:
  contents: write

jobs:
  release:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v5
      - name: Install the oldest supported Rust
        run: rustup default "$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)"
      - run: scripts/test all
      - run: scripts/release
      - name: Run it on a real glibc 2.17
        run: |
          mkdir trial
          tar -xzf dist/*.tar.gz -C trial --strip-components=1
          docker run --rm -v "$PWD/trial:/trial" -w /trial quay.io/pypa/manylinux2014_x86_64 \
              sh -c './thresh simulate -o reads && ./thresh assemble -o out reads/*.fq'
      - name: Draft the release, if the tag is the version that was built
        env:
          GH_TOKEN: ${{ github.token }}
        run: |
          test -f "dist/thresh-${GITHUB_REF_NAME#v}-linux-x86_64.tar.gz"
          gh release create "$GITHUB_REF_NAME" dist/* --draft --verify-tag --notes-file CHANGELOG.md
