export PATH := $(PATH):$(HOME)/.cargo/bin:/usr/sbin:/sbin

.PHONY: setup test campaign bench package demo demo-stop

setup:
	scripts/setup

test: setup
	scripts/install-test-tools
	cargo fmt --all --check
	cargo clippy --workspace --all-targets -- -D warnings
	cargo test --workspace --doc
	scripts/run-tests

# FROM=SEED repeats a campaign. scripts/campaign --help says how to spread one over several machines.
campaign: setup
	scripts/campaign $(if $(FROM),--from $(FROM))

bench: setup
	cargo build --release
	target/release/hawser-bench catch-up

package:
	scripts/package

demo: setup
	cargo build --release --bin hawser
	@scripts/demo

demo-stop:
	@scripts/demo stop
