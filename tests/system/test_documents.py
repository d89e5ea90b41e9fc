"""The documents' links lead somewhere, and their names are ferry's. test_chapters.py runs their examples."""

import re
from pathlib import Path

from harness import SOURCE

DOCUMENTS = sorted([*SOURCE.glob("*.md"), *SOURCE.glob("docs/**/*.md")])


def anchors_of(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.+)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def links_of(page: Path) -> list[tuple[Path, str]]:
    """The file and the anchor of each relative link."""
    links = re.findall(r"\]\((?!\w+:)([^)#]*)#?([^)]*)\)", page.read_text())
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in links]


def test_every_link_leads_to_a_file_and_a_heading():
    links = [(page, *link) for page in DOCUMENTS for link in links_of(page)]
    assert any(anchor for _, _, anchor in links)
    assert [f"{page.name}: {target}#{anchor}" for page, target, anchor in links
            if not target.exists() or (anchor and anchor not in anchors_of(target))] == []


def test_the_contents_lead_to_every_page():
    pages = {page for page in SOURCE.glob("docs/**/*.md") if page.name != "README.md"}
    assert pages - {target for target, _ in links_of(SOURCE / "docs/README.md")} == set()


def test_the_manual_explains_exactly_the_names_that_accept_takes(ferry):
    refusal = ferry.command("drain", "local0", "--accept", "nonsense").stderr
    names = re.search(r"it takes ([a-z, -]+)", refusal)[1].split(", ")
    page = (SOURCE / "docs/reference/accept.md").read_text()
    assert set(re.findall(r"^\| `([a-z-]+)` \|", page, re.MULTILINE)) == set(names)


def test_the_chapters_give_each_command_only_options_that_it_has(ferry):
    text = "".join(page.read_text() for page in [SOURCE / "README.md", *SOURCE.glob("docs/[0-9]*.md")])
    lines = re.findall(r"\bferry ([a-z-]+) (.*?)(?=[`']|ocean|\./model|$)", text.replace("\\\n", ""), re.MULTILINE)
    used = {(command, option) for command, rest in lines for option in re.findall(r"--[a-z-]+", rest)}
    assert ("run", "--same-everywhere") in used
    helps = {command: ferry.command(command, "--help").stdout for command in {command for command, _ in used}}
    assert {(command, option) for command, option in used if not re.search(rf"{option}\b", helps[command])} == set()
