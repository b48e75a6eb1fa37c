"""Links between the pages lead somewhere, and the manual describes today's product."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
# Long numbers have commas in the docs, so a bare run of digits is a commit too.
COMMIT = re.compile(r"(?<![\w/.-])(?=[a-f]*\d)[0-9a-f]{7,40}(?![\w/-])")


def prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def anchors(page):
    headings = re.findall(r"^#+ (.+)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_reaches_its_file_and_heading():
    broken = []
    for page in [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/**/*.md")]:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert not broken, "\n".join(broken)


def test_no_upgrade_step_gives_a_running_host_a_new_setting():  # bug 2064
    early, stop, _ = prose(ROOT / "CHANGELOG.md").partition("## 0.6.0")[2].partition("**Stop all brokers")
    assert stop and not re.findall(r"`\w+ = ", early)


def test_only_the_page_of_figures_names_commits():
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")]
    assert {page.name for page in pages if COMMIT.search(prose(page))} == {"performance.md"}


def test_the_readme_lists_every_page():
    readme = prose(ROOT / "README.md")
    assert [page.name for page in ROOT.glob("docs/*.md") if f"(docs/{page.name})" not in readme] == []


def test_the_journal_lists_every_page():
    journal = ROOT / "journal"
    index = prose(journal / "README.md")
    listed = (page for page in journal.glob("**/*.md") if page.parent.name != "bugs")  # those go by number
    pages = {str(page.relative_to(journal)) for page in listed} - {"README.md"}
    assert [page for page in pages if f"({page})" not in index] == []


def test_the_known_issues_list_every_bug_that_is_expected_to_fail():
    listed = re.findall(r"(?m)(?:^\| |\()([\d, ]+)(?: \||\))", prose(ROOT / "docs/known-issues.md"))
    texts = (path.read_text() for path in ROOT.glob("tests/**/*.py"))
    expected = {number for text in texts for number in re.findall(r'reason=f?"bug (\d+)', text)}
    assert expected and expected <= set(re.findall(r"\d+", " ".join(listed)))
