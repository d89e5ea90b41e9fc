from harness.fixtures import ferry, pytest_runtest_makereport  # noqa: F401
