"""Every test and scenario that promises.md or known-issues.md cites exists under that name."""

import re
from pathlib import Path

ROOT = Path(__file__).parent.parent
TEST_PATTERNS = {
    "crates/**/*.rs": r"#\[(?:tokio::)?test\b.*\n(?:\s*#\[.*\n)*\s*(?:async )?fn (\w+)",
    "tests/**/test_*.py": r"def (test_\w+)",
}


def list_existing_names() -> set[str]:
    scenarios = ROOT / "scenarios"
    existing_names = {path.relative_to(scenarios).as_posix() for path in scenarios.rglob("*.toml")}
    for path_pattern, test_pattern in TEST_PATTERNS.items():
        for path in ROOT.glob(path_pattern):
            existing_names.update(re.findall(test_pattern, path.read_text("utf-8")))
    return existing_names


def test_known_issues_page_lists_exactly_the_expected_failures() -> None:
    text = (ROOT / "docs/known-issues.md").read_text("utf-8")
    cited_names = re.findall(r"`(\w*known_issue_\w+)`", text)
    assert set(cited_names) == {name for name in list_existing_names() if "known_issue_" in name}


def test_cited_tests_and_scenarios_exist() -> None:
    text = (ROOT / "docs/promises.md").read_text("utf-8")
    tables = "\n".join(block for block in text.split("\n\n") if "| Checked by |" in block)
    # A citation is in the last cell of such a table's row, or alone in parentheses.
    citations = re.findall(r"\|[^|\n]*\|$", tables, re.MULTILINE) + re.findall(r"\(`\w+`\)", text)
    cited_names = set(re.findall(r"`([^`]+)`", "".join(citations)))
    assert cited_names
    assert cited_names - list_existing_names() == set()
