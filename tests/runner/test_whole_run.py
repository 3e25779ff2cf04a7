"""Plants a failure of each kind in a made-up `make test`, and sees that scripts/whole-run ends with its name."""

import os
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

WHOLE_RUN = Path(__file__).resolve().parents[2] / "scripts/whole-run"


class WholeRun(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def play(self, makefile, **environment):
        """The exit status, and the last block of the output."""
        (self.folder / "Makefile").write_text(makefile)
        environment = {"PATH": os.environ["PATH"], "TMPDIR": str(self.folder), **environment}
        run = subprocess.run([WHOLE_RUN, "make", "--no-print-directory"], cwd=self.folder, env=environment, capture_output=True, text=True)
        return run.returncode, [line for line in run.stdout.rpartition("\n\n")[2].splitlines() if "machine::" not in line]

    def test_a_run_that_passes_names_nothing(self):
        self.assertEqual(self.play("all:\n\t@echo fine\n"), (0, ["fine"]))

    def test_each_failed_step_of_a_parallel_make_is_named(self):
        makefile = "all:\n\t$(MAKE) --keep-going --jobs --output-sync lint tools\nlint:\n\tfalse clippy\ntools:\n\tpython3 -c 1/0\n"
        status, block = self.play(makefile)
        self.assertEqual((status, sorted(block)), (1, ["test step::false_clippy ... FAILED", "test step::python3_c_1::0 ... FAILED"]))

    def runner(self, text):
        (self.folder / "scripts").mkdir()
        (self.folder / "scripts/run-tests").write_text(f"#!/bin/sh\n{text}\n")
        (self.folder / "scripts/run-tests").chmod(0o755)
        return "all:\n\tscripts/run-tests\n"

    def test_the_runners_failures_come_last(self):
        said = r"test of_a_child ... FAILED\nunits 3 s\ntest story::a ... FAILED\ntest hung::b ... FAILED\ntest result: FAILED.\n"
        self.assertEqual(self.play(self.runner(f"printf '{said}'; exit 1")), (1, ["test story::a ... FAILED", "test hung::b ... FAILED"]))

    def test_a_runner_that_crashes_is_named(self):
        self.assertEqual(self.play(self.runner("python3 -c 1/0")), (1, ["test step::scripts::run_tests ... FAILED"]))

    def test_a_run_that_takes_too_long_is_ended_and_says_in_what(self):
        # As in a shell's background job.
        self.addCleanup(signal.signal, signal.SIGINT, signal.signal(signal.SIGINT, signal.SIG_IGN))
        # The step is slow to end, as the runner is. If it ended before `make` took the interrupt,
        # `make` might lose track of it and name no step.
        step = "trap 'sleep 5; exit 1' INT; while :; do sleep 0.1; done"
        status, block = self.play(self.runner(step), HAWSER_TEST_LIMIT="5")
        self.assertEqual((status, block), (1, ["test step::scripts::run_tests ... FAILED", "test run::not_done_in_5_seconds ... FAILED"]))

    def test_the_errors_of_another_make_name_no_step(self):
        makefile = "all:\n\t@printf 'make: *** [%s: x] Error 1\\n' debian/rules:2 Makefile:99\n\tfalse\n"
        self.assertEqual(self.play(makefile), (1, ["test step::false ... FAILED"]))

    def test_a_process_that_a_step_leaves_behind_does_not_hold_up_the_run(self):
        self.assertEqual(self.play("all:\n\t@while [ -e $(CURDIR)/Makefile ]; do sleep 1; done &\n\t@echo fine\n"), (0, ["fine"]))

    def test_a_dead_lab_loses_all_but_its_logs(self):
        for name in ("nodes", "logs"):
            (self.folder / "hawser-lab-dead" / name).mkdir(parents=True)
        (self.folder / "hawser-lab-dead/lab.lock").touch()
        self.play("all:\n\ttrue\n")
        self.assertEqual([it.name for it in (self.folder / "hawser-lab-dead").iterdir() if it.is_dir()], ["logs"])


unittest.main()
