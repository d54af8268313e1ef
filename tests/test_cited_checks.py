"""Every test and scenario that docs/promises.md cites exists under that name."""

import re
from pathlib import Path

ROOT = Path(__file__).parent.parent
TEST_PATTERNS = {
    "crates/**/*.rs": r"#\[(?:tokio::)?test\b.*\n(?:\s*#\[.*\n)*\s*(?:async )?fn (\w+)",
    "tests/**/test_*.py": r"def (test_\w+)",
}


def test_cited_tests_and_scenarios_exist() -> None:
    scenarios = ROOT / "scenarios"
    existing_names = {path.relative_to(scenarios).as_posix() for path in scenarios.rglob("*.toml")}
    for path_pattern, test_pattern in TEST_PATTERNS.items():
        for path in ROOT.glob(path_pattern):
            existing_names.update(re.findall(test_pattern, path.read_text("utf-8")))
    text = (ROOT / "docs/promises.md").read_text("utf-8")
    tables = "\n".join(block for block in text.split("\n\n") if "| Checked by |" in block)
    # A citation is in the last cell of such a table's row, or alone in parentheses.
    citations = re.findall(r"\|[^|\n]*\|$", tables, re.MULTILINE) + re.findall(r"\(`\w+`\)", text)
    cited_names = set(re.findall(r"`([^`]+)`", "".join(citations)))
    assert cited_names
    assert cited_names - existing_names == set()
