"""The documents' links lead somewhere, and the tutorial works as it is written."""

import re
from pathlib import Path

from harness import BUILD, SOURCE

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


def test_the_readme_leads_to_every_page():
    pages = {page for page in SOURCE.glob("docs/**/*.md") if page.name != "README.md"}
    assert pages - {target for target, _ in links_of(SOURCE / "README.md")} == set()


def test_the_manual_explains_exactly_the_names_that_accept_takes(ferry):
    refusal = ferry.command("drain", "local0", "--accept", "nonsense").stderr
    names = re.search(r"it takes ([a-z, -]+)", refusal)[1].split(", ")
    assert set(re.findall(r"^\| `([a-z-]+)` \|", (SOURCE / "docs/reference/accept.md").read_text(), re.MULTILINE)) == set(names)


def test_the_tutorials_commands_succeed(ferry):
    commands = re.findall(r"^    (.+)", (SOURCE / "docs/reference/tutorial.md").read_text(), re.MULTILINE)
    path = f"{BUILD}/bin:{BUILD}/examples:{ferry.environment['PATH']}"
    output = ferry.execute("bash", "-exc", "\n".join(commands), env={"PATH": path}).ok().stdout
    assert re.search(r"local0 +drained", output) and "digest" in output
    assert "traceEvents" in (ferry.directory / "trace.json").read_text()
