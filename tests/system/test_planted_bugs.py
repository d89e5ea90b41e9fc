"""`make plant-bugs` is slow and seldom run, so this notices at once when its texts are out of date."""

import runpy

from harness import SOURCE


def test_each_planted_bug_still_has_its_place():
    protocol = runpy.run_path(SOURCE / "tests/simulator/plant_bugs.py")
    image = runpy.run_path(SOURCE / "tests/differential/plant-bugs")
    places = [(SOURCE / name, right) for kind in ("BUGS", "SCRIPTED_BUGS", "STORM_BUGS", "ROLL_BUGS") for _, name, right, _ in protocol[kind]]
    places += [(SOURCE / "src/image" / name, right) for _, name, right, _ in image["BUGS"] + image["REPLAY_BUGS"]]
    assert not [(path.name, right) for path, right in places if path.read_text().count(right) != 1]
