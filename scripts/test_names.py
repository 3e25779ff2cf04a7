"""The line by which a failure of any kind names itself, in the form of Rust's own tests."""

import re

FAILURE = re.compile(r"test (\S+) \.\.\. FAILED")


def failure_line(name: str) -> str:
    """Parts of the name are joined by `::` or `/`. Other signs become underscores, so that it is one word."""
    parts = [re.sub(r"\W+", "_", part).strip("_") for part in re.split(r"::|/", name)]
    return f"test {'::'.join(filter(None, parts))} ... FAILED"
