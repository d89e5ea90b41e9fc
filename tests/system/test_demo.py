"""`make demo` is the first thing that anyone runs."""

from harness import BUILD, SOURCE


def test_demo_drains_a_node_and_gets_the_same_result(ferry):
    output = ferry.execute(SOURCE / "examples/demo", BUILD).ok().stdout
    assert "kill -KILL" in output and "Identical" in output.splitlines()[-1]
    assert "the roll is complete" in output
