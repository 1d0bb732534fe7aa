"""Every link between the project's pages, and every page that the source names, leads somewhere."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
FOLDERS = ["benchmarks", "docs", "examples", "experiments", "journal"]
LINK = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]+))?\)")
CODE = re.compile(r"```.*?```|`[^`\n]*`", re.DOTALL)
NAMED = re.compile(r"(?<![\w/])(?:docs|journal)/[\w/.-]+\.md")


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_no_link_is_broken():
    pages = [*ROOT.glob("*.md"), *(p for name in FOLDERS for p in (ROOT / name).rglob("*.md"))]
    broken = []
    for page in pages:
        for path, anchor in LINK.findall(CODE.sub("", page.read_text())):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert len(pages) > 100
    assert not broken


def test_the_pages_that_the_source_names_exist():
    named = {n for path in (ROOT / "src").rglob("*.py") for n in NAMED.findall(path.read_text())}
    assert named
    assert not [name for name in named if not (ROOT / name).exists()]
