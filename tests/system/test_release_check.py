"""The driver of `make release-check`, on stand-in steps in a repository of its own."""

import os
import re
import signal
import subprocess
import tomllib

import pytest

from harness import SOURCE, is_alive, wait_until

WAITS_THE_FIRST_TIME = "[ -e build/pid ] || { echo $$ >build/new; mv build/new build/pid; exec sleep 600; }"


class Repository:
    def __init__(self, path):
        self.path = path
        self.page = path / "docs/results/README.md"
        self.manual = path / "docs/manual.md"
        (path / ".gitignore").write_text("build\n")
        self.git("init")

    def git(self, *arguments):
        subprocess.run(["git", "-c", "user.name=test", "-c", "user.email=test@localhost", *arguments],
                       cwd=self.path, check=True, capture_output=True)

    def commit_steps(self, timeout_hours=1, **commands):
        (self.path / "steps.toml").write_text("".join(
            f"[{name}]\ncommand = '''echo {name} >>build/ran; {command}'''\n"
            f"timeout_hours = {timeout_hours}\nsummary = 'held'\n" for name, command in commands.items()))
        self.git("add", ".")
        self.git("commit", "--allow-empty", "-m", "steps")

    def write_manual(self, *sources):
        self.manual.parent.mkdir(exist_ok=True)
        self.manual.write_text("".join(
            f"by hand\n<!-- generated: {source} -->\nold\n<!-- end generated -->\n" for source in sources))

    def blocks(self):
        return self.manual.read_text().split("by hand\n")[1:]

    def start(self, *arguments):
        return subprocess.Popen([SOURCE / "scripts/release-check", "--steps", "steps.toml", *arguments],
                                cwd=self.path)

    def run(self, *arguments):
        return self.start(*arguments).wait()

    def waiting_step(self):
        wait_until((self.path / "build/pid").exists, "the step to start")
        return int((self.path / "build/pid").read_text())

    def steps_run(self):
        return (self.path / "build/ran").read_text().split()


@pytest.fixture
def repository(tmp_path):
    return Repository(tmp_path)


def test_tables_are_written_once_every_step_has_run(repository):
    repository.commit_steps(audit="echo noise; echo 3 held",
                            bench="echo '| 5.1 s |' >$OUT/tables.md; touch $OUT/lost.svg")
    assert repository.run("bench") == 0 and not repository.page.exists()
    assert repository.run() == 0 and repository.steps_run() == ["bench", "audit"]
    page = repository.page.read_text()
    assert re.search(r"\| audit \| passed \| \d+ \| 3 held \|", page) and "| 5.1 s |" in page
    assert "![lost](bench-lost.svg)" in page and repository.page.with_name("bench-lost.svg").exists()


def test_the_documents_get_their_tables_when_an_interrupted_run_is_complete(repository):
    repository.write_manual("bench: Delays", "bench", "checks")
    repository.commit_steps(bench=r"printf '### Delays\n| 2 s |\n### Cost\n| 3 |\n' >$OUT/tables.md",
                            slow=WAITS_THE_FIRST_TIME)
    run = repository.start()
    repository.waiting_step()
    run.terminate()
    assert run.wait() == 1 and all("old" in block for block in repository.blocks())
    assert repository.run() == 0 and repository.steps_run() == ["bench", "slow", "slow"]
    delays, whole, checks = repository.blocks()
    assert "| 2 s |" in delays and "| 3 |" not in delays and "old" not in delays
    assert "| 2 s |" in whole and "| 3 |" in whole and "| slow | passed |" in checks


def test_a_failed_step_leaves_no_old_table_and_can_be_repeated(repository):
    repository.write_manual("bench")
    repository.commit_steps(bench="test -e build/mended; echo '| 2 s |' >$OUT/tables.md")
    assert repository.run() == 1
    assert "**failed**" in repository.blocks()[0] and "old" not in repository.blocks()[0]
    (repository.path / "build/mended").touch()
    assert repository.run("--again") == 0 and "| 2 s |" in repository.blocks()[0]
    repository.manual.write_text(repository.manual.read_text() + "an edit\n")
    assert repository.run("--again", "bench") == 1 and repository.steps_run() == ["bench", "bench"]


@pytest.mark.parametrize("source", ["misspelt", "bench -->\n<!-- generated: bench"], ids=["name", "end"])
def test_a_wrong_block_is_found_before_any_step_runs(repository, source):
    repository.write_manual(source)
    repository.commit_steps(bench="true")
    assert repository.run() == 1 and not (repository.path / "build/ran").exists()


def test_the_projects_documents_ask_for_tables_that_are_written():
    steps = tomllib.loads((SOURCE / "scripts/release-steps.toml").read_text())
    text = "".join(path.read_text() for path in SOURCE.glob("docs/**/*.md"))
    sources = re.findall(r"^<!-- generated: ([\w-]+)(?:: (.+))? -->", text, re.MULTILINE)
    assert sources and {name for name, _ in sources} <= {"checks", *steps}
    renderer = (SOURCE / "bench/tables.py").read_text()
    assert [heading for _, heading in sources if heading not in renderer] == []


def test_a_failure_stops_nothing_and_stays_in_the_table(repository):
    repository.commit_steps(flaky="test -e build/mended", later="true")
    assert repository.run() == 1
    (repository.path / "build/mended").touch()
    assert repository.run() == 1 and repository.steps_run() == ["flaky", "later"]
    assert repository.run("--again") == 0 and repository.steps_run() == ["flaky", "later", "flaky"]
    assert "| flaky | **failed**, then passed |" in repository.page.read_text()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM], ids=["SIGINT", "SIGTERM"])
def test_an_interrupted_run_resumes_at_its_step(repository, number):
    repository.commit_steps(first="true", second=WAITS_THE_FIRST_TIME, third="true")
    run = repository.start()
    step = repository.waiting_step()
    run.send_signal(number)
    assert run.wait() == 1 and not is_alive(step)
    assert repository.run() == 0
    assert repository.steps_run() == ["first", "second", "second", "third"]


def test_no_run_starts_beside_the_step_of_a_killed_one(repository):
    repository.commit_steps(only=WAITS_THE_FIRST_TIME)
    run = repository.start()
    step = repository.waiting_step()
    run.kill()
    run.wait()
    status = repository.run()
    os.kill(step, signal.SIGKILL)
    assert status == 1 and repository.steps_run() == ["only"]
    wait_until(lambda: not is_alive(step), "the step to die")
    assert repository.run() == 0


def test_a_step_that_hangs_times_out(repository):
    repository.commit_steps(timeout_hours=1e-4, hangs="exec sleep 600")
    assert repository.run() == 1 and "| hangs | **timed out** |" in repository.page.read_text()


def test_results_count_only_for_their_own_commit(repository):
    repository.commit_steps(only="true")
    assert repository.run() == 0
    (repository.path / "fix").touch()
    assert repository.run() == 1
    repository.commit_steps(only="true")
    assert repository.run() == 0 and repository.steps_run() == ["only", "only"]


def test_a_step_during_which_the_files_changed_has_no_result(repository):
    repository.commit_steps(only="touch edited")
    assert repository.run() == 1 and not repository.page.exists()


def test_every_check_of_the_makefile_is_a_step():
    no_checks = "all install deb examples bench-programs bench-site everything format clean release-check dist"
    within_test = "demo unit jobs system reproducers verify lint sanitize asan tsan archive"
    targets = set(re.findall(r"^([a-z-]+):", (SOURCE / "Makefile").read_text(), re.MULTILINE))
    steps = tomllib.loads((SOURCE / "scripts/release-steps.toml").read_text())
    on_another_machine = "gpu-trials"  # the release check needs no GPU
    repeats_chosen_tests = "shake"
    left_out = targets - {*steps, on_another_machine, repeats_chosen_tests, *no_checks.split(), *within_test.split()}
    assert [target for target in left_out if not target.endswith("-short")] == []
