export PATH := $(PATH):$(HOME)/.cargo/bin:/usr/sbin:/sbin

.PHONY: setup lint schema check test test-steps test-build test-tools audit campaign bench release-check package demo demo-stop

setup:
	scripts/setup

lint:
	scripts/setup --for check
	tests/defects/run --lists
	scripts/lint
	scripts/lint-layers
	scripts/build-next --check
	cargo fmt --all --check
	cargo clippy --workspace --all-targets -- -D warnings
	cargo run --quiet --bin hawser-formats

# Freezes what stored and sent types have gained. Run it before each release.
schema:
	cargo run --quiet --bin hawser-formats -- --accept

check: lint
	scripts/run-tests --quick

test:
	@scripts/whole-run $(MAKE) --no-print-directory test-steps

test-steps: setup
	$(MAKE) --jobs --output-sync --no-print-directory test-build test-tools
	scripts/run-tests

test-build: lint
	scripts/run-tests --build
	scripts/build-next
	cargo test --workspace --doc

test-tools:
	scripts/build-samba-module --lint
	scripts/install-test-tools
	python3 tests/audit/selftest.py
	python3 tests/runner/test_whole_run.py
	scripts/build-old 7106f08
	scripts/build-old 0ec16ca0
	scripts/build-old a7fbd9a3

# Eight new seeds, or those of SEEDS="1 2". About three minutes each.
audit: setup
	scripts/build-samba-module
	cargo build --release --bin hawser
	HAWSER=target/release/hawser tests/audit/round $(SEEDS)

# FROM=SEED repeats a campaign. scripts/campaign --help says how to spread one over several machines.
campaign: setup
	scripts/campaign $(if $(FROM),--from $(FROM))

bench: setup
	cargo build --release
	target/release/hawser-bench catch-up

# Installs from the package and with cargo, and upgrades a fleet of the last release. Run it before each release.
release-check: setup
	tests/releases/run

package:
	scripts/package

demo:
	scripts/setup --for demo
	cargo build --release --bin hawser
	@scripts/demo

demo-stop:
	@scripts/demo stop
