"""The manual's links and paths lead to something that exists."""

import re
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
DOCUMENTS = [REPOSITORY / "README.md", *sorted((REPOSITORY / "docs").rglob("*.md"))]


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: path.name)
def test_links_have_targets(document):
    broken_links = []
    for link in re.findall(r"\]\((?!https?:)([^) ]+)\)", read_prose(document)):
        name, _, anchor = link.partition("#")
        target = document.parent / name if name else document
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    assert broken_links == []


def test_architecture_names_existing_source_files():
    text = (REPOSITORY / "docs/architecture.md").read_text()
    paths = re.findall(r"`(\w+/[\w/]*(?:\.py|/))`", text)
    missing_paths = {path for path in paths if not (REPOSITORY / "src/epochfence" / path).exists()}
    assert len(paths) > 30 and missing_paths == {"src/epochfence/"}


def test_journal_index_lists_every_entry():
    entries = {path.name for path in (REPOSITORY / "journal").glob("*.md")} - {"README.md"}
    index = (REPOSITORY / "journal/README.md").read_text()
    assert set(re.findall(r"^- .*\]\((.+)\)$", index, re.MULTILINE)) == entries
