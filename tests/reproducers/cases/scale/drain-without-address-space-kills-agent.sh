# Under a tight `ulimit -v`, a drain used up an agent's address space, and an allocation on its event loop aborted it.
# MUST NOT HARM: the drains may fail. The job ends with 0 and the right digest. CONTROL=1 has the limits, and no drain.
# SECONDS: 300
# CPUS: 4
. "$CASES/fleet.bash"
python_case
