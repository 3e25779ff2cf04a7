"""Puts bugs into a copy of the crates, each behind a switch, so that one build serves for all.

A break is (name, file, some code with an expression between « and », what to do instead).
"""

import re
import sys

SWITCH = """
/// Whether the rule with this number is broken.
pub fn broken(rule: usize) -> bool {
    static RULE: std::sync::LazyLock<Option<usize>> =
        std::sync::LazyLock::new(|| std::env::var("BROKEN_RULE").ok()?.parse().ok());
    *RULE == Some(rule)
}
"""


def loosely(code):
    """A pattern for some code, however it has been laid out."""
    return r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", code))


def sabotage(crates, breaks):
    edits = {}
    for number, (name, file, site, instead) in enumerate(breaks):
        before, expression, after = re.split("[«»]", site)
        pattern = rf"{loosely(before)}\s*({loosely(expression)})[\s,]*?{loosely(after)}"
        found = list(re.finditer(pattern, (crates / file).read_text()))
        if len(found) != 1:
            sys.exit(f"'{name}' matches {len(found)} places in {file}: bring it up to date")
        home = "crate" if file.startswith("model") else "hawser_model"
        switch = f"(if {home}::broken({number}) {{ {instead} }} else {{ {found[0][1]} }})"
        edits.setdefault(file, []).append((found[0].span(1), switch))
    for file, changes in edits.items():
        text = (crates / file).read_text()
        for (start, end), switch in sorted(changes, reverse=True):
            text = text[:start] + switch + text[end:]
        (crates / file).write_text(text)
    with open(crates / "model/src/lib.rs", "a") as lib:
        lib.write(SWITCH)
